package io.purgedb.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.admin.AdminJson;
import io.purgedb.admin.WorkerParts;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.job.JobId;
import io.purgedb.coordinator.job.JobRunner;
import io.purgedb.coordinator.job.JobStore;
import io.purgedb.coordinator.job.PaxosJobStore;
import io.purgedb.coordinator.rule.RulePreparer;
import io.purgedb.model.DatabaseException;
import io.purgedb.rule.FieldSet;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.selector.JsonTrees;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.WorkerRouting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sends the selector orders of a database to one node, so that they share scans and batches. That
 * node keeps no durable state, and any other can replace it. Its state is on the first worker's
 * loop.
 */
final class BatchService {
  /** Without {@code scan}, the request waits for the batch of a stored order. */
  record Request(
      String databaseName, long databaseId, String orderId, @Nullable ScanRequest scan) {}

  /** {@code error} and {@code reason} describe the status 400 of an order that fails its scan. */
  record Response(boolean isFinished, @Nullable String error, @Nullable String reason) {}

  /** A repeated request joins the work of an earlier one. */
  static final Method<Request, Response> POLL_ORDER =
      AdminJson.createMethod(MethodId.POLL_ORDER, Request.class, Response.class)
          .withRouting(WorkerRouting.toAnyWorker());

  private static final String JOB_KIND = "erasure_batch";
  private static final long POLL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final Response FINISHED = new Response(true, null, null);
  private static final Response RUNNING = new Response(false, null, null);

  private final WorkerParts worker;
  private final EventLoop loop;
  private final Set<MetadataCommand> pendingCommands = new HashSet<>();
  private final JobRunner jobs;
  private final OrderResources resources;
  final RulePreparer preparer;
  private final Function<DatabaseInfo, OrderRecords> recordsFactory;
  private final Map<Long, BatchJob> jobsByDatabaseId = new HashMap<>();
  private final Map<Request, CompletableFuture<Response>> responsesByRequest = new HashMap<>();

  BatchService(
      WorkerParts worker,
      JobRunner jobs,
      OrderResources resources,
      RulePreparer preparer,
      Function<DatabaseInfo, OrderRecords> recordsFactory) {
    this.worker = worker;
    this.loop = worker.loop();
    this.jobs = jobs;
    this.resources = resources;
    this.preparer = preparer;
    this.recordsFactory = recordsFactory;
  }

  /**
   * Returns why an order that is not stored yet would be cancelled, if its scan finds that within
   * {@code timeout}. Its batch uses the same scan. Call it on the loop.
   */
  CompletableFuture<Optional<DatabaseException>> scanOrder(
      DatabaseInfo database, ScanRequest scan, Duration timeout) {
    CompletableFuture<Response> result =
        sendRequest(database, new Request(database.name(), database.id(), scan.orderId(), scan));
    loop.schedule(timeout.toNanos(), () -> result.complete(RUNNING));
    return result
        .exceptionally(_ -> RUNNING)
        .thenApply(
            response ->
                Optional.ofNullable(response.error)
                    .map(
                        error ->
                            new DatabaseException(
                                400, error, Objects.requireNonNull(response.reason))));
  }

  /**
   * Completes after a run of the {@link BatchJob}, which has almost always saved the order.
   * Thread-safe.
   */
  CompletableFuture<?> awaitBatch(DatabaseInfo database, String orderId) {
    return sendRequest(database, new Request(database.name(), database.id(), orderId, null));
  }

  CompletableFuture<Response> answerPoll(Request request) {
    CompletableFuture<Response> response = responsesByRequest.get(request);
    if (response == null) {
      response = startRequest(request);
      responsesByRequest.put(request, response);
      response.whenCompleteAsync((_, _) -> responsesByRequest.remove(request), loop);
    }
    return response.applyToEitherAsync(
        loop.delay(POLL_NANOS).thenApply(_ -> RUNNING), Function.identity(), loop);
  }

  /** Tries the reachable holders of one shard in order, and then this node. */
  private CompletableFuture<Response> sendRequest(DatabaseInfo database, Request request) {
    DatabaseInfo current = worker.metadata().getCurrent().getCurrentState(database);
    List<Integer> nodeIds =
        new ArrayList<>(current.placement().get((int) (current.id() % current.getShardCount())));
    nodeIds.add(worker.rpc().getLocalNodeId());
    CompletableFuture<Response> result = new CompletableFuture<>();
    loop.execute(() -> pollNodes(nodeIds, request, result));
    return result;
  }

  private void pollNodes(
      List<Integer> candidateIds, Request request, CompletableFuture<Response> result) {
    if (result.isDone()) {
      return;
    }
    List<Integer> nodeIds = candidateIds.stream().filter(worker.rpc()::isReachable).toList();
    worker
        .call(nodeIds.getFirst(), POLL_ORDER, request, 2 * POLL_NANOS)
        .whenComplete(
            (response, failure) -> {
              if (failure == null && response.isFinished) {
                result.complete(response);
              } else if (failure == null) {
                pollNodes(nodeIds, request, result);
              } else if (DatabaseException.hasStatus(failure, 503) && nodeIds.size() > 1) {
                pollNodes(nodeIds.subList(1, nodeIds.size()), request, result);
              } else {
                result.completeExceptionally(failure);
              }
            });
  }

  private CompletableFuture<Response> startRequest(Request request) {
    Map<String, DatabaseInfo> databases = worker.metadata().getCurrent().databases();
    DatabaseInfo database = databases.get(request.databaseName);
    if (database == null || database.id() != request.databaseId) {
      throw DatabaseException.createUnavailable(
          "The node has no database with the id " + request.databaseId + ".");
    }
    OrderRecords records = recordsFactory.apply(database);
    BatchJob job = jobsByDatabaseId.get(database.id());
    if (job == null) {
      jobsByDatabaseId
          .keySet()
          .retainAll(databases.values().stream().map(DatabaseInfo::id).collect(Collectors.toSet()));
      job =
          new BatchJob(
              resources,
              records,
              new ScanQueue(
                  loop,
                  preparer,
                  database,
                  scan ->
                      ErasureFields.isIndexed(
                          worker.metadata().getCurrent().getCurrentState(database), scan)));
      jobsByDatabaseId.put(database.id(), job);
    }
    if (request.scan == null) {
      return saveOrder(job, records, request.orderId).thenApply(_ -> FINISHED);
    }
    return job.scans
        .requestScan(request.scan)
        .thenApply(
            scan -> {
              DatabaseException failure = scan.getFindings(request.orderId).failure;
              return failure == null
                  ? FINISHED
                  : new Response(true, failure.getError(), failure.getReason());
            });
  }

  /** An order that is new here may be in an abandoned batch, which must not wait for a scan. */
  private CompletableFuture<Void> saveOrder(BatchJob job, OrderRecords records, String orderId) {
    Function<DatabaseScan, CompletableFuture<Void>> runInBatch =
        scan -> {
          job.queueOrder(orderId, scan);
          addFields(records.database(), scan.getFindings(orderId));
          return runBatches(job, records);
        };
    CompletableFuture<DatabaseScan> knownScan = job.scans.findScan(orderId);
    if (knownScan != null) {
      return knownScan.thenComposeAsync(runInBatch, loop);
    }
    return runBatches(job, records)
        .thenCompose(_ -> records.readRecord(orderId))
        .thenCompose(
            order ->
                order.isRunning()
                    ? records.findRequest(orderId)
                    : completedFuture(Optional.empty()))
        .thenComposeAsync(
            request ->
                request.isEmpty()
                    ? completedFuture(null)
                    : job.scans
                        .requestScan(request.get().createScanRequest())
                        .thenComposeAsync(runInBatch, loop),
            loop);
  }

  /** No order waits for the metadata group. After a failure, the next order adds the fields. */
  private void addFields(DatabaseInfo database, DatabaseScan.Findings findings) {
    if (findings.failure != null || findings.request.isPlain()) {
      return;
    }
    MetadataService metadata = worker.metadata();
    loop.offload(
            () ->
                FieldSet.fromSelector(JsonTrees.parse(findings.request.selector().getBytes(UTF_8))))
        .thenAccept(
            fields -> {
              for (MetadataCommand command :
                  ErasureFields.createCommands(
                      metadata.getCurrent().getCurrentState(database), fields)) {
                if (pendingCommands.size() < ErasureFields.MAX_FIELD_COUNT
                    && pendingCommands.add(command)) {
                  metadata
                      .submit(command)
                      .whenCompleteAsync((_, _) -> pendingCommands.remove(command), loop);
                }
              }
            });
  }

  /** Blocked rules refuse writes, so the batches run in the class of writes. */
  private CompletableFuture<Void> runBatches(BatchJob job, OrderRecords records) {
    JobStore<BatchState> store =
        new PaxosJobStore<>(
            records.documents(),
            records.database(),
            JOB_KIND + "/" + records.computeDatabaseInstance(),
            BatchState.class,
            new BatchState.Idle(),
            worker.rpc().getLocalNodeId());
    CompletableFuture<Void> run =
        completedFuture(new JobId(JOB_KIND, records.database().id(), JOB_KIND))
            .thenComposeAsync(
                id -> jobs.runJob(id, store, job), task -> loop.execute(WorkClass.WRITE, task));
    job.scans.pauseUntil(run);
    return run;
  }
}
