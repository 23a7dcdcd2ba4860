package io.purgedb.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.design.IndexSynchronizer;
import io.purgedb.coordinator.document.DocumentCoordinator;
import io.purgedb.erasure.ErasureService;
import io.purgedb.migration.suppression.LegacySuppression;
import io.purgedb.model.Chunks;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.TaskLimiter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The collaborators that the jobs and services of this package share on one node. */
public record BackupContext(
    EventLoop loop,
    MetadataService metadata,
    DocumentCoordinator documents,
    IndexSynchronizer indexes,
    ErasureService erasures,
    FreezeCoordinator freezes,
    StateReader reader,
    StateWriter writer,
    RegistryTransfer transfer) {
  private static final int MAX_CONCURRENT_RESUMPTION_COUNT = 16;

  /** Returns, by design document id, why the metadata refuses its indexes. */
  public CompletableFuture<Map<String, String>> defineIndexes(
      DatabaseInfo database, List<Document> documents) {
    Map<String, String> errors = new TreeMap<>();
    CompletableFuture<?> last = completedFuture(null);
    for (String designId : listDesignIds(database, documents)) {
      last =
          last.thenCompose(_ -> indexes.synchronize(database, designId))
              .exceptionally(
                  failure -> {
                    if (!DatabaseException.hasStatus(failure, 400)) {
                      DatabaseException.requireStatus(failure, 413);
                    }
                    errors.put(
                        designId,
                        ((DatabaseException) DatabaseException.unwrap(failure)).getReason());
                    return database;
                  });
    }
    return last.thenApply(_ -> errors);
  }

  /** A wholly purged state has no id, so its key is compared with those of the indexes. */
  private List<String> listDesignIds(DatabaseInfo database, List<Document> states) {
    Set<DocumentKey> keys = states.stream().map(Document::key).collect(Collectors.toSet());
    return Stream.concat(
            states.stream()
                .map(Document::id)
                .filter(Document::isDesignId)
                .map(id -> new String(id, UTF_8)),
            metadata.getCurrent().getCurrentState(database).indexes().stream()
                .map(IndexDefinition::designDocumentId)
                .filter(id -> keys.contains(database.computeKey(id.getBytes(UTF_8)))))
        .distinct()
        .toList();
  }

  /** A file may hold the receipt of an order without the record by which a search finds it. */
  public CompletableFuture<Void> resumeOrders(DatabaseInfo database) {
    TaskLimiter limiter = new TaskLimiter(MAX_CONCURRENT_RESUMPTION_COUNT);
    return reader
        .listUnfinishedOrders(database)
        .thenComposeAsync(
            orderIds ->
                Futures.awaitAll(
                    orderIds.stream()
                        .map(
                            orderId ->
                                limiter.submitTask(
                                    () ->
                                        erasures
                                            .resumeOrder(database, orderId)
                                            .whenCompleteAsync((_, _) -> {}, loop)))
                        .toList()),
            loop);
  }

  /** Fails with status 503 if a purge has erased the chunk. */
  public CompletableFuture<byte[]> readChunk(DatabaseInfo database, Document owner, long chunkId) {
    return documents.readChunk(
        database, owner.key(), chunkId, bytes -> Chunks.matchesLeaves(owner, chunkId, bytes));
  }

  public UserPurgeHandler getUserPurges() {
    return transfer.getUserPurges();
  }

  LegacySuppression openLegacySuppression(DatabaseInfo database) {
    return new LegacySuppression(loop, documents, database);
  }
}
