package io.purgedb.replication.sync;

import io.purgedb.replication.copy.CopyRole;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.runtime.scheduler.TaskScheduler;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.List;

/**
 * Tells whether a worker is <em>degraded</em>: one of its shards has a copy that is silent, out of
 * service or catching up, so that the others have more than their usual load. While a local copy is
 * stale, it also raises the weight of catch-up on this worker.
 */
public final class RedundancyMonitor {
  /** Covers the index backlog that a catch-up leaves. */
  private static final int MAX_EXTRA_SAMPLE_COUNT = 50;

  private final TaskScheduler scheduler;
  private final AntiEntropy antiEntropy;
  private final LocalCopies copies;

  /** The state outlasts its cause by that cause's duration, so a brief silence costs little. */
  private volatile int remainingSampleCount;

  public RedundancyMonitor(TaskScheduler scheduler, AntiEntropy antiEntropy, LocalCopies copies) {
    this.scheduler = scheduler;
    this.antiEntropy = antiEntropy;
    this.copies = copies;
  }

  /** Thread-safe. */
  public boolean isDegraded() {
    return remainingSampleCount > 0;
  }

  /** Call it once per anti-entropy period. */
  public void takeSample() {
    List<ShardCopy> busyCopies = copies.activity.listBusyCopies();
    // The peers carry the requests of a stale copy, so its catch-up must not yield to indexing.
    boolean hasStaleCopy = busyCopies.stream().anyMatch(copy -> copy.isServing() && copy.isStale());
    scheduler.setWeight(WorkClass.CATCH_UP, hasStaleCopy ? WorkClass.WRITE : WorkClass.CATCH_UP);
    boolean lacksCopy =
        antiEntropy.hasSilentPeer() || busyCopies.stream().anyMatch(this::lacksRedundancy);
    int sampleCount = remainingSampleCount + (lacksCopy ? 1 : -1);
    remainingSampleCount = Math.clamp(sampleCount, 0, MAX_EXTRA_SAMPLE_COUNT);
  }

  private boolean lacksRedundancy(ShardCopy copy) {
    if (copy.role.getKind() != CopyRole.Kind.HOLDER) {
      return false;
    }
    for (PeerLink link : copy.links) {
      if (!link.isPeerCurrent()) {
        return true;
      }
    }
    return !copy.isServing() || copy.isStale();
  }
}
