package io.purgedb.storage.segment;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.memory.MemoryShare.Reservation;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reserves the memory of a large document before it is read, whoever loads it. */
final class LargeRecordLoader {

  private LargeRecordLoader() {}

  /**
   * Runs {@code load} once {@code sizeBytes} are reserved. They stay reserved while the caller's
   * continuation runs and, if that changed the document, until the change is synced.
   */
  static CompletableFuture<Document> loadDocument(
      EventLoop loop,
      SegmentShard shard,
      DocumentKey key,
      long sizeBytes,
      Supplier<CompletableFuture<Document>> load) {
    Reservation reservation =
        loop.getMemoryBudget().getShare(MemoryPool.LOAD, loop.getWorkClass()).createReservation();
    CompletableFuture<Document> result =
        reservation.awaitResize(sizeBytes, loop).thenCompose(_ -> load.get());
    result
        .thenComposeAsync(
            document ->
                shard.isDropped() || shard.getDigest(key) == document.computeDigest()
                    ? CompletableFuture.completedFuture(null)
                    : shard.awaitSync(key),
            loop)
        .whenComplete((_, _) -> reservation.release());
    return result;
  }
}
