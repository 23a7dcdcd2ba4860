package io.purgedb.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.storage.ShardStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Erases the chunks that have long been unused, and fetches those that damage removed. */
final class ChunkMaintenance {
  static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(ChunkMaintenance.class);
  private static final int REPAIR_BATCH_COUNT = 32;

  /** A timer lets the loop serve its sockets between two steps, which a queued task does not. */
  private static final long YIELD_NANOS = 1;

  private final QuorumContext context;
  private final LocalCopies copies;
  private final ChunkFetcher fetcher;

  ChunkMaintenance(QuorumContext context, LocalCopies copies, ChunkFetcher fetcher) {
    this.context = context;
    this.copies = copies;
    this.fetcher = fetcher;
  }

  void checkCopies() {
    for (ShardCopy copy : copies.getCopies()) {
      eraseExpiredChunks(copy);
      if (copy.isActive() && copy.chunks.needsRepair() && !copy.chunks.isRepairRunning) {
        copy.chunks.isRepairRunning = true;
        repairOwners(copy, copy.store.getIntegrityId(), 0);
      }
    }
  }

  private void eraseExpiredChunks(ShardCopy copy) {
    DocumentKey key = copy.chunks.findExpiredOwner(context.loop().getNanos());
    if (key == null || !copy.isActive()) {
      return;
    }
    context.handleOutcome(
        copy.store.load(key, false),
        owner -> {
          if (copy.isActive()
              && key.equals(copy.chunks.findExpiredOwner(context.loop().getNanos()))) {
            copy.chunks.eraseUnusedChunks(owner);
            context.loop().schedule(YIELD_NANOS, () -> eraseExpiredChunks(copy));
          }
        },
        _ -> {});
  }

  private void repairOwners(ShardCopy copy, long integrityId, int firstOrdinal) {
    ShardStore store = copy.store;
    if (!copy.isActive() || store.getIntegrityId() != integrityId) {
      copy.chunks.isRepairRunning = false;
      return;
    }
    int endOrdinal = Math.min(firstOrdinal + REPAIR_BATCH_COUNT, store.getOrdinalCount());
    if (firstOrdinal == endOrdinal) {
      copy.chunks.isRepairRunning = false;
      copy.chunks.markComplete(integrityId);
      return;
    }
    CompletableFuture<Void> batch = completedFuture(null);
    for (int ordinal = firstOrdinal; ordinal < endOrdinal; ordinal++) {
      if ((store.getFlags(ordinal) & (ShardStore.HAS_LEAVES | ShardStore.IS_LOCAL))
          == ShardStore.HAS_LEAVES) {
        DocumentKey key = store.getKey(ordinal);
        batch =
            batch
                .thenCompose(_ -> store.load(key, false))
                .thenCompose(owner -> repairOwner(copy, owner));
      }
    }
    context.handleOutcome(
        batch,
        _ ->
            context.loop().schedule(YIELD_NANOS, () -> repairOwners(copy, integrityId, endOrdinal)),
        _ ->
            context
                .loop()
                .schedule(PERIOD_NANOS, () -> repairOwners(copy, integrityId, firstOrdinal)));
  }

  private CompletableFuture<Void> repairOwner(ShardCopy copy, Document owner) {
    return fetcher
        .fetchChunks(copy, owner, copy.chunks.findMissingIds(owner.key(), Chunks.collectIds(owner)))
        .thenAccept(
            isComplete -> {
              if (!isComplete) {
                LOGGER.error("An attachment in shard {} is damaged on every copy", copy.getShard());
              }
            });
  }
}
