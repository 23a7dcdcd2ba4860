package io.purgedb.replication.quorum;

import io.purgedb.model.DocumentKey;
import io.purgedb.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The keys for which this worker has proposed an edit that it has not yet applied or abandoned. */
public final class ProposalLocks {
  private final EventLoop loop;
  private final Map<DocumentKey, List<Runnable>> waitersByKey = new HashMap<>();

  public ProposalLocks(EventLoop loop) {
    this.loop = loop;
  }

  boolean isLocked(DocumentKey key) {
    return waitersByKey.containsKey(key);
  }

  /** Locks {@code key}, or returns false and runs {@code onUnlock} after the holder unlocks it. */
  boolean tryLock(DocumentKey key, Runnable onUnlock) {
    List<Runnable> waiters = waitersByKey.putIfAbsent(key, new ArrayList<>(0));
    if (waiters != null) {
      waiters.add(onUnlock);
    }
    return waiters == null;
  }

  void unlock(DocumentKey key) {
    List<Runnable> waiters = waitersByKey.remove(key);
    if (waiters == null) {
      throw new IllegalStateException("the key is not locked");
    }
    waiters.forEach(loop::execute);
  }
}
