package io.purgedb.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.ShardStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Compares the changes of one {@link SyncProtocol.Page} with a local copy. It loads each cold key
 * whose digest needs the disk: counting such keys as missing would put a current copy into
 * rate-limited catch-up, where it passes no barrier.
 */
final class ChangeComparison {
  /** Bounds the disk reads that one page queues ahead of those of clients. */
  private static final int MAX_CONCURRENT_LOAD_COUNT = 64;

  private final CopyWriter writer;
  private final ShardCopy copy;
  private final long[] changes;
  private final List<DocumentKey> missingKeys = new ArrayList<>();
  private int offset;

  ChangeComparison(CopyWriter writer, ShardCopy copy, long[] changes) {
    this.writer = writer;
    this.copy = copy;
    this.changes = changes;
  }

  /** Completes with the keys whose state in {@code changes} the copy may lack. */
  CompletableFuture<List<DocumentKey>> findMissingKeys() {
    List<CompletableFuture<Document>> loads = new ArrayList<>();
    for (;
        offset < changes.length && loads.size() < MAX_CONCURRENT_LOAD_COUNT;
        offset += SyncProtocol.WORDS_PER_CHANGE) {
      DocumentKey key = new DocumentKey(changes[offset], changes[offset + 1]);
      long peerDigest = changes[offset + 2];
      long localDigest = copy.store.getDigest(key);
      if (localDigest == ShardStore.UNKNOWN_DIGEST) {
        loads.add(
            copy.store
                .load(key, false)
                .thenApply(
                    state -> {
                      compareDigests(key, state.computeDigest(), peerDigest);
                      return state;
                    }));
      } else {
        compareDigests(key, localDigest, peerDigest);
      }
    }
    return loads.isEmpty()
        ? completedFuture(missingKeys)
        : Futures.collectAll(loads).thenCompose(_ -> findMissingKeys());
  }

  private void compareDigests(DocumentKey key, long localDigest, long peerDigest) {
    if (localDigest != peerDigest && !writer.isFormerState(copy, peerDigest)) {
      missingKeys.add(key);
    }
  }
}
