package io.purgedb.replication.sync;

import io.purgedb.model.DocumentKey;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.SyncProtocol;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the states of one {@link SyncProtocol.Page} that a local copy may lack. It looks up all
 * keys without an ordinal in one batch: counting cold keys as missing would put a current copy into
 * catch-up, where it passes no barrier. All calls must be in one event loop task.
 */
final class DigestComparison {
  private record ColdState(int index, DocumentKey key, long peerDigest) {}

  private final CopyWriter writer;
  private final ShardCopy copy;
  private final List<ColdState> coldStates = new ArrayList<>();
  private final BitSet missingIndexes = new BitSet();
  private int stateCount;

  DigestComparison(CopyWriter writer, ShardCopy copy) {
    this.writer = writer;
    this.copy = copy;
  }

  /**
   * Completes with the indexes of those {@link SyncProtocol.Page#changes} that {@code copy} may
   * lack.
   */
  static CompletableFuture<BitSet> findMissingChanges(
      CopyWriter writer, ShardCopy copy, long[] changes) {
    DigestComparison comparison = new DigestComparison(writer, copy);
    for (int offset = 0; offset < changes.length; offset += SyncProtocol.WORDS_PER_CHANGE) {
      comparison.addState(getKey(changes, offset), changes[offset + 2]);
    }
    return comparison.findMissingIndexes();
  }

  static List<DocumentKey> listKeys(long[] changes, BitSet indexes) {
    return indexes.isEmpty()
        ? List.of()
        : indexes.stream()
            .mapToObj(index -> getKey(changes, index * SyncProtocol.WORDS_PER_CHANGE))
            .toList();
  }

  private static DocumentKey getKey(long[] changes, int offset) {
    return new DocumentKey(changes[offset], changes[offset + 1]);
  }

  void addState(DocumentKey key, long peerDigest) {
    int index = stateCount++;
    int ordinal = copy.store.findOrdinal(key);
    if (ordinal >= 0) {
      compareDigests(index, copy.store.getDigest(ordinal), peerDigest);
    } else {
      coldStates.add(new ColdState(index, key, peerDigest));
    }
  }

  /** Completes with the indexes, in the order of {@link #addState}, of the states to merge. */
  CompletableFuture<BitSet> findMissingIndexes() {
    if (coldStates.isEmpty()) {
      return CompletableFuture.completedFuture(missingIndexes);
    }
    // A change during the read does not void a match, because every later state includes this one.
    return copy.store
        .readColdDigests(coldStates.stream().map(ColdState::key).toList())
        .thenApply(
            localDigests -> {
              for (int index = 0; index < localDigests.length; index++) {
                ColdState state = coldStates.get(index);
                compareDigests(state.index, localDigests[index], state.peerDigest);
              }
              return missingIndexes;
            });
  }

  private void compareDigests(int index, long localDigest, long peerDigest) {
    if (localDigest != peerDigest && !writer.isFormerState(copy, peerDigest)) {
      missingIndexes.set(index);
    }
  }
}
