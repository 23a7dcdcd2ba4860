package io.purgedb.repository.task;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.backup.BackupService;
import io.purgedb.backup.RestoreService;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.runtime.Backoff;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.ApiException;
import io.purgedb.transfer.BlockingOperation;
import io.purgedb.transfer.RestoreSink;
import io.purgedb.transfer.StateSource;
import io.purgedb.transfer.Waiter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Calls the services of the node that runs a task, on {@code loop} and in the class {@code BULK}.
 */
public record LocalClusterAccess(
    BackupService backups, int nodeId, EventLoop loop, Waiter waiter, AuditListener auditListener)
    implements ClusterAccess {
  /** Records what the routes of the same requests record. */
  public interface AuditListener {
    /** Precedes the task's access to {@code states}, and may refuse it with status 503. */
    void recordPage(DatabaseInfo database, List<Document> states);

    /** Precedes the upload of {@code keptCount} documents that the operator has listed. */
    void recordKeptDocuments(long stagingId, long keptCount);
  }

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** After these the command moves the task to another node, because this one may be cut off. */
  private static final int MAX_ATTEMPT_COUNT = 50;

  private static final Backoff UPLOAD_BACKOFF =
      new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1));
  private static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(30);

  @Override
  public StateSource openSource(String name, long databaseId) {
    return new StateSource() {
      @Override
      public StateScan.Page readPage(int shardIndex, StateScan.Request request)
          throws IOException, InterruptedException {
        return waiter.waitForResult(
            callOnLoop(
                () -> {
                  DatabaseInfo database = getServingDatabase(name, databaseId);
                  return backups
                      .readPage(database, shardIndex, preferOwnCopy(database, shardIndex, request))
                      .thenApply(
                          page -> {
                            auditListener.recordPage(database, page.documents());
                            return page;
                          });
                }));
      }

      @Override
      public byte[] readUncheckedChunk(DocumentKey owner, long chunkId)
          throws IOException, InterruptedException {
        return waiter.waitForResult(
            callOnLoop(
                () -> backups.readChunk(getServingDatabase(name, databaseId), owner, chunkId)));
      }

      @Override
      public <T> T callWithRetries(BlockingOperation<T> operation)
          throws IOException, InterruptedException {
        for (int attemptCount = 1; ; attemptCount++) {
          try {
            return operation.call();
          } catch (ApiException error) {
            if (error.getStatus() != 503 || attemptCount == MAX_ATTEMPT_COUNT) {
              throw error;
            }
          }
          waiter.waitForResult(callOnLoop(() -> loop.delay(RETRY_DELAY_NANOS)));
        }
      }
    };
  }

  @Override
  public RestoreSink openSink(
      long stagingId, Set<String> keepIds, Consumer<RestoreService.UploadResult> resultListener) {
    RestoreService restores = backups.getRestores();
    return new RestoreSink() {
      @Override
      public CompletableFuture<long[]> findNeededChunks(Document owner) {
        return callRestore(
            stagingId, staging -> restores.findNeededChunks(staging, owner, keepIds));
      }

      @Override
      public CompletableFuture<?> storeChunk(DocumentKey owner, byte[] bytes) {
        return callRestore(stagingId, staging -> restores.uploadChunk(staging, owner, bytes));
      }

      @Override
      public CompletableFuture<?> storeDocuments(List<Document> documents) {
        long keptCount =
            keepIds.isEmpty()
                ? 0
                : documents.stream()
                    .filter(document -> keepIds.contains(new String(document.id(), UTF_8)))
                    .count();
        if (keptCount > 0) {
          auditListener.recordKeptDocuments(stagingId, keptCount);
        }
        return callRestore(
                stagingId, staging -> restores.uploadDocuments(staging, documents, keepIds))
            .thenAccept(resultListener);
      }

      @Override
      public Waiter getWaiter() {
        return waiter;
      }
    };
  }

  private DatabaseInfo getServingDatabase(String name, long databaseId) {
    DatabaseInfo database = backups.getContext().metadata().getCurrent().databases().get(name);
    if (database == null || database.id() != databaseId) {
      throw DatabaseException.createNotFound("The database was deleted or replaced.");
    }
    return database;
  }

  /** The command has balanced the shards, so a scan that any copy can answer stays on this node. */
  private StateScan.Request preferOwnCopy(
      DatabaseInfo database, int shardIndex, StateScan.Request request) {
    int copyIndex = database.placement().get(shardIndex).indexOf(nodeId);
    return copyIndex >= 0 && request.cursor().copyIndex() == ShardQuery.ANY_COPY
        ? new StateScan.Request(
            request.scope(), StateScan.Cursor.createStart(copyIndex), request.since())
        : request;
  }

  private <T> CompletableFuture<T> callRestore(
      long stagingId, Function<DatabaseInfo, CompletableFuture<T>> request) {
    return callOnLoop(
        () ->
            UPLOAD_BACKOFF.callWithRetries(
                loop,
                UPLOAD_TIMEOUT,
                failure -> DatabaseException.hasStatus(failure, 503),
                () ->
                    backups
                        .getRestores()
                        .readDatabase(stagingId)
                        .thenComposeAsync(request, this::executeAsBulk)
                        .whenCompleteAsync((_, _) -> {}, this::executeAsBulk)));
  }

  private <T> CompletableFuture<T> callOnLoop(Supplier<CompletableFuture<T>> request) {
    return completedFuture(request).thenComposeAsync(Supplier::get, this::executeAsBulk);
  }

  private void executeAsBulk(Runnable task) {
    loop.execute(WorkClass.BULK, task);
  }
}
