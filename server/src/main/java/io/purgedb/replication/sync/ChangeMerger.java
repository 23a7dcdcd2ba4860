package io.purgedb.replication.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.replication.copy.ChunkTable;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.replication.copy.SyncedState;
import io.purgedb.storage.ColdEntry;
import io.purgedb.storage.ColdPage;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * One scan of a copy's synced changes in sequence order, over its memory and a page of its cold
 * entries. It must run in the task in which the read of that page completed.
 */
final class ChangeMerger {
  /** How far a scan got, and an upper bound of what it left out, which is 0 only at the end. */
  record ScanResult(long cursor, long pendingCount) {}

  private final ShardStore store;
  private final long afterSequence;
  private final long syncedSequence;
  private final ColdPage coldPage;
  private long cursor;
  private int coldIndex;
  private boolean hasPassedSyncedSequence;

  ChangeMerger(ShardStore store, long afterSequence, long syncedSequence, ColdPage coldPage) {
    this.syncedSequence = syncedSequence;
    this.store = store;
    this.afterSequence = afterSequence;
    this.coldPage = coldPage;
    this.cursor = afterSequence;
  }

  static long estimateCount(ShardStore store, long afterSequence) {
    return store.estimateChangeCount(afterSequence) + store.estimateColdCount(afterSequence);
  }

  static CompletableFuture<ColdPage> readColdPage(
      ShardStore store, long afterSequence, int maxCount) {
    return afterSequence >= store.getColdSequence()
        ? completedFuture(ColdPage.EMPTY)
        : store.readColdEntries(afterSequence, maxCount);
  }

  /** Appends one of {@link SyncProtocol.Page#changes}, and returns the new number of changes. */
  static int addChange(LongArrayList words, DocumentKey key, long digest) {
    words.add(key.high());
    words.add(key.low());
    words.add(digest);
    return words.size() / SyncProtocol.WORDS_PER_CHANGE;
  }

  /** As {@link #listDigests}, for the states in {@code synced} after {@code afterSequence}. */
  static ScanResult listSyncedDigests(
      ShardStore store,
      long afterSequence,
      SyncedState synced,
      ColdPage coldPage,
      LongArrayList words,
      int maxCount) {
    ScanResult scan =
        new ChangeMerger(store, afterSequence, synced.updateSequence(), coldPage)
            .listDigests(words, maxCount);
    for (SyncedState.ReplacedState state : synced.replacedStates()) {
      if (state.sequence() > afterSequence && !Chunks.isChunk(state.key(), state.digest())) {
        addChange(words, state.key(), state.digest());
      }
    }
    return scan;
  }

  /**
   * Appends up to {@code maxCount} changes to {@code words}. Chunks follow their owners instead,
   * and rules travel in the purge log.
   */
  ScanResult listDigests(LongArrayList words, int maxCount) {
    return scanChanges(
        ordinal ->
            ChunkTable.isChunk(store, ordinal)
                || (store.getFlags(ordinal) & ShardStore.IS_RULE) != 0
                || addChange(words, store.getKey(ordinal), store.getDigest(ordinal)) < maxCount,
        state -> addChange(words, state.key(), state.computeDigest()) < maxCount);
  }

  /** Passes each change to one of the visitors, until that returns false. */
  ScanResult scanChanges(IntPredicate ordinalVisitor, Predicate<Document> coldVisitor) {
    boolean reachesEnd =
        store.scanChanges(
            afterSequence,
            (sequence, ordinal) -> {
              if (!visitColdEntries(sequence, coldVisitor)
                  || sequence > coldPage.throughSequence()) {
                return false;
              }
              if (sequence > syncedSequence) {
                hasPassedSyncedSequence = true;
                return false;
              }
              cursor = sequence;
              return ordinalVisitor.test(ordinal);
            });
    boolean hasVisitedAll =
        (reachesEnd || hasPassedSyncedSequence) && visitColdEntries(Long.MAX_VALUE, coldVisitor);
    return coldPage.isLast() && (hasVisitedAll || cursor >= syncedSequence)
        ? new ScanResult(syncedSequence, 0)
        : new ScanResult(
            Math.min(cursor, syncedSequence), Math.max(1, estimateCount(store, cursor)));
  }

  /** Returns false if the visitor stopped the scan. */
  private boolean visitColdEntries(long beforeSequence, Predicate<Document> visitor) {
    while (coldIndex < coldPage.entries().size()
        && coldPage.entries().get(coldIndex).sequence() < beforeSequence) {
      ColdEntry entry = coldPage.entries().get(coldIndex++);
      cursor = entry.sequence();
      int ordinal = store.findOrdinal(entry.state().key());
      boolean isSuperseded = ordinal >= 0 && (store.getFlags(ordinal) & ShardStore.HAS_COVERS) != 0;
      if (!isSuperseded && !visitor.test(entry.state())) {
        return false;
      }
    }
    return true;
  }
}
