package io.purgedb.replication.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.ShardStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Tests stored leaves against the rules of their copy. A new rule reads no document, so a copy may
 * hold an unsaved leaf that violates it.
 */
public final class LeafRecheck {
  private static final int MAX_BATCH_KEY_COUNT = 64;
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final byte[] NO_ID = {};

  private final EventLoop loop;
  private final CopyWriter writer;
  private final ShardCopy copy;
  private final LongSupplier getPulledSequence;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  /** Later changes were tested when they were stored. */
  private final long endSequence;

  private long cursor;
  private long batchBytes;

  private LeafRecheck(
      EventLoop loop, CopyWriter writer, ShardCopy copy, LongSupplier getPulledSequence) {
    this.loop = loop;
    this.writer = writer;
    this.copy = copy;
    this.getPulledSequence = getPulledSequence;
    endSequence = copy.store.getUpdateSequence();
  }

  /**
   * Tests the changes that either peer has not pulled. Any other leaf was known to Prepare, or was
   * tested for a peer's fetch, so a current copy has its cover or its descendant.
   */
  public static CompletableFuture<Void> testUnpulledChanges(
      EventLoop loop, CopyWriter writer, ShardCopy copy) {
    LongSupplier getPulledSequence =
        () ->
            copy.links.stream()
                .mapToLong(PeerLink::getPulledUpdateSequence)
                .min()
                .orElse(Long.MAX_VALUE);
    return new LeafRecheck(loop, writer, copy, getPulledSequence).startRecheck();
  }

  public static CompletableFuture<Void> testAllLeaves(
      EventLoop loop, CopyWriter writer, ShardCopy copy) {
    return new LeafRecheck(loop, writer, copy, () -> 0).startRecheck();
  }

  private CompletableFuture<Void> startRecheck() {
    if (!copy.rules.getRuleSet().hasSelector()) {
      return completedFuture(null);
    }
    testKeys(List.copyOf(copy.rules.getPendingKeys()));
    return result;
  }

  private void testKeys(List<DocumentKey> keys) {
    Futures.awaitAll(
            keys.stream()
                .map(key -> writer.merge(copy, Document.createAbsent(key), NO_ID).thenRun(() -> {}))
                .toList())
        .thenRunAsync(this::testNextBatch, loop)
        .exceptionally(
            failure -> {
              result.completeExceptionally(failure);
              return null;
            });
  }

  private void testNextBatch() {
    CopyWriter.checkActive(copy);
    cursor = Math.max(cursor, getPulledSequence.getAsLong());
    if (cursor >= endSequence) {
      result.complete(null);
      return;
    }
    List<DocumentKey> keys = new ArrayList<>();
    batchBytes = 0;
    if (copy.store.scanChanges(cursor, (sequence, ordinal) -> addKey(keys, sequence, ordinal))) {
      cursor = endSequence;
    }
    testKeys(keys);
  }

  /** Returns whether the batch {@code keys} takes another change. */
  private boolean addKey(List<DocumentKey> keys, long sequence, int ordinal) {
    cursor = sequence;
    int flags = copy.store.getFlags(ordinal);
    if ((flags & (ShardStore.HAS_LEAVES | ShardStore.IS_LOCAL)) == ShardStore.HAS_LEAVES) {
      keys.add(copy.store.getKey(ordinal));
      batchBytes += copy.store.getRecordSizeBytes(keys.getLast());
    }
    return cursor < endSequence
        && keys.size() < MAX_BATCH_KEY_COUNT
        && batchBytes < MAX_BATCH_BYTES;
  }
}
