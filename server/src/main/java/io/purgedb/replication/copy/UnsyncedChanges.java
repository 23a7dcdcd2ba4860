package io.purgedb.replication.copy;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.RuleRecords;
import io.purgedb.storage.RecordBatch;
import io.purgedb.storage.ShardStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores every change of one copy, and remembers what it replaced until it is synced. */
public final class UnsyncedChanges {
  /** The sequences are those of the copy before the change. */
  private record Change(
      long updateSequence, long purgeSequence, SyncedState.@Nullable ReplacedState replaced) {}

  private final ShardStore store;
  private final Runnable changeListener;
  private final ArrayDeque<Change> changes = new ArrayDeque<>(0);
  private long transferredSequence;

  UnsyncedChanges(ShardStore store, Runnable changeListener) {
    this.store = store;
    this.changeListener = changeListener;
  }

  /** Calls {@link ShardStore#put}. */
  void putDocument(Document previous, Document next, byte @Nullable [] id) {
    putDocument(previous, next, id, next.requiresErasureOf(previous), () -> {});
  }

  /** Waiters complete in order, so {@code onSync} runs before any acknowledgement of the change. */
  void putDocument(
      Document previous,
      Document next,
      byte @Nullable [] id,
      boolean requiresErasure,
      Runnable onSync) {
    long updateSequence = store.getUpdateSequence();
    long purgeSequence = store.getPurgeLog().getSequence();
    int ordinal = store.findOrdinal(next.key());
    SyncedState.ReplacedState replaced =
        new SyncedState.ReplacedState(
            next.key(),
            ordinal < 0 ? store.getColdSequence() : store.getUpdateSequence(ordinal),
            // Peers never compare the digest of a rule, which is no document.
            RuleRecords.isRule(previous) ? Document.ABSENT_DIGEST : previous.computeDigest());
    store.put(previous, next, id, requiresErasure);
    addChange(new Change(updateSequence, purgeSequence, replaced), onSync);
  }

  /** Calls {@link ShardStore#appendRecordBatch}, which replaces no state. */
  List<DocumentKey> appendRecords(RecordBatch batch) {
    Change change = new Change(store.getUpdateSequence(), store.getPurgeLog().getSequence(), null);
    List<DocumentKey> appendedKeys = store.appendRecordBatch(batch);
    if (!appendedKeys.isEmpty()) {
      transferredSequence = store.getUpdateSequence();
      addChange(change, () -> {});
    }
    return appendedKeys;
  }

  /** Returns the update sequence of the last appended record since the process started, or 0. */
  public long getTransferredSequence() {
    return transferredSequence;
  }

  private void addChange(Change change, Runnable onSync) {
    changes.add(change);
    store
        .awaitSync()
        .thenRun(
            () -> {
              changes.removeFirst();
              onSync.run();
            });
    changeListener.run();
  }

  /** Appends a purge record with {@code id} that leaves {@code current} unchanged. */
  public void appendPurgeRecord(Document current, byte[] id) {
    putDocument(current, current, id, true, () -> {});
  }

  public SyncedState getSyncedState() {
    Change first = changes.peek();
    if (first == null) {
      return new SyncedState(
          store.getUpdateSequence(), store.getPurgeLog().getSequence(), List.of());
    }
    List<SyncedState.ReplacedState> replacedStates = new ArrayList<>();
    for (Change change : changes) {
      if (change.replaced != null
          && change.replaced.sequence() <= first.updateSequence
          && change.replaced.digest() != Document.ABSENT_DIGEST) {
        replacedStates.add(change.replaced);
      }
    }
    return new SyncedState(first.updateSequence, first.purgeSequence, replacedStates);
  }
}
