package io.purgedb.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/**
 * Writes ids without a revision to the purge feed, before their order is stored. Each record purges
 * a key that no document has, in the shard of its id. So it changes no document if the order is
 * never stored, and the order's audit covers it. Thread-safe.
 */
record FeedIdLogger(DocumentService documents, DatabaseInfo database) {
  private static final int MAX_CONCURRENT_ID_COUNT = 256;

  CompletableFuture<Void> logIds(List<String> ids) {
    return Futures.runInSequence(
        ids.stream().gather(Gatherers.windowFixed(MAX_CONCURRENT_ID_COUNT)).toList(),
        group -> Futures.awaitAll(group.stream().map(id -> logId(id.getBytes(UTF_8))).toList()));
  }

  /** Omits {@code id} if another order has purged it since the plan, and is erasing it. */
  private CompletableFuture<Void> logId(byte[] id) {
    DocumentKey key = database.computeKey(id);
    Edit purge =
        new Edit.PurgeAll(id, Edit.PurgeAll.CURRENT_EPOCH, new DocumentKey(key.high(), ~key.low()));
    return documents
        .read(database, id, false)
        .thenCompose(
            document ->
                document.covers().orderIds().isEmpty()
                    ? documents.edit(database, purge).thenRun(() -> {})
                    : completedFuture(null));
  }
}
