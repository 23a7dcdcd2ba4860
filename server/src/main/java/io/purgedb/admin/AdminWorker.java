package io.purgedb.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Encoding;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.RunningQueries;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import io.purgedb.transport.WorkerRouting;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One worker's part in administration: it answers the same worker of any node. */
public final class AdminWorker {
  /** The copies that stopped waiting for a lost node, and whether a metadata voter did. */
  record Release(int copyCount, boolean isVoterReleased) {}

  record LossAcceptance(Set<ShardId> shards) {}

  record QueryListing(List<RunningQueries.Description> queries) {}

  /**
   * Answers with the concatenated JSON of each counterpart's {@link WorkerReport}, which is too
   * large to convert on a loop. The request tells whether to run a {@link SyncProbe} first.
   */
  static final Method<Boolean, byte[]> GET_REPORT =
      new Method<Boolean, byte[]>(
              MethodId.GET_WORKER_REPORT,
              AdminJson.createCodec(Boolean.class),
              new Codec<>(Encoding::writeBytes, Encoding::readBytes))
          .withRouting(
              WorkerRouting.toCounterparts(
                  reports ->
                      ByteBufUtil.getBytes(
                          Unpooled.wrappedBuffer(reports.toArray(byte[][]::new)))));

  static final Method<CheckpointFilter, ExpiryResult> EXPIRE_CHECKPOINTS =
      AdminJson.createMethod(
              MethodId.EXPIRE_CHECKPOINTS, CheckpointFilter.class, ExpiryResult.class)
          .withRouting(
              WorkerRouting.toCounterparts(parts -> ExpiryResult.combine(parts, List.of())));

  /** Answers whether the callee reaches the given node. */
  static final Method<Integer, Boolean> PROBE_NODE =
      AdminJson.createMethod(MethodId.PROBE_NODE, Integer.class, Boolean.class)
          .withRouting(WorkerRouting.toAnyWorker());

  static final Method<Integer, Release> DECLARE_LOST =
      AdminJson.createMethod(MethodId.DECLARE_LOST, Integer.class, Release.class)
          .withRouting(
              WorkerRouting.toCounterparts(
                  parts ->
                      new Release(
                          parts.stream().mapToInt(Release::copyCount).sum(),
                          parts.stream().anyMatch(Release::isVoterReleased))));

  /** Answers whether the callee's voter stopped waiting for the node. */
  static final Method<Integer, Boolean> RELEASE_VOTER =
      AdminJson.createMethod(MethodId.RELEASE_VOTER, Integer.class, Boolean.class)
          .withRouting(WorkerRouting.toAnyWorker());

  static final Method<LossAcceptance, Integer> ACCEPT_LOSS =
      AdminJson.createMethod(MethodId.ACCEPT_SHARD_LOSS, LossAcceptance.class, Integer.class)
          .withRouting(
              WorkerRouting.toCounterparts(counts -> counts.stream().reduce(0, Integer::sum)));
  static final Method<Boolean, Boolean> PING =
      AdminJson.createMethod(MethodId.PING_NODE, Boolean.class, Boolean.class)
          .withRouting(WorkerRouting.toAnyWorker());

  static final Method<Boolean, QueryListing> LIST_SLOW_QUERIES =
      AdminJson.createMethod(MethodId.LIST_SLOW_QUERIES, Boolean.class, QueryListing.class)
          .withRouting(
              WorkerRouting.toCounterparts(
                  parts ->
                      new QueryListing(
                          parts.stream().flatMap(part -> part.queries().stream()).toList())));

  /** Answers whether the query with the given id was running. */
  static final Method<Long, Boolean> CANCEL_QUERY =
      AdminJson.createMethod(MethodId.CANCEL_QUERY, Long.class, Boolean.class)
          .withRouting(WorkerRouting.toCounterparts(parts -> parts.contains(true)));

  private static final Logger LOGGER = LoggerFactory.getLogger(AdminWorker.class);
  private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A node registers all its queries with its first worker. */
  final RunningQueries runningQueries;

  final WorkerParts parts;
  private final WorkerMonitor monitor;

  /** Registers the methods. Call it on the worker's loop. */
  public AdminWorker(WorkerParts parts) {
    this.parts = parts;
    this.monitor = new WorkerMonitor(parts);
    Rpc rpc = parts.rpc();
    rpc.register(
        GET_REPORT,
        probesCopies ->
            (probesCopies
                    ? parts
                        .replication()
                        .getSyncProbe()
                        .probeCopies()
                        .thenCompose(monitor::createReport)
                    : monitor.createReport(Map.of()))
                .thenCompose(
                    report ->
                        parts.loop().offload(() -> AdminJson.MAPPER.writeValueAsBytes(report))));
    rpc.register(EXPIRE_CHECKPOINTS, this::expireCheckpoints);
    runningQueries =
        new RunningQueries(
            parts.loop()::getNanos, TimeUnit.MILLISECONDS.toMicros(parts.loop().getEpochMillis()));
    rpc.register(
        LIST_SLOW_QUERIES,
        _ -> completedFuture(new QueryListing(runningQueries.listSlowQueries())));
    rpc.register(CANCEL_QUERY, id -> completedFuture(runningQueries.cancelQuery(id)));
    rpc.register(PING, _ -> completedFuture(true));
    rpc.register(
        PROBE_NODE,
        nodeId -> rpc.call(nodeId, PING, true, PROBE_TIMEOUT_NANOS).exceptionally(_ -> false));
    rpc.register(DECLARE_LOST, this::declareLost);
    rpc.register(
        RELEASE_VOTER,
        nodeId ->
            parts.metadata().releaseVoter(nodeId).whenCompleteAsync((_, _) -> {}, parts.loop()));
    rpc.register(ACCEPT_LOSS, this::acceptLoss);
    new DeclarationLock(parts.loop()).registerMethod(rpc);
    CopyVerification.registerMethods(parts);
  }

  /** {@code reporter} runs on the worker's loop. Thread-safe. */
  public void setEncryptionReporter(Supplier<@Nullable EncryptionReport> reporter) {
    monitor.encryptionReporter = reporter;
  }

  void startMonitor() {
    parts.loop().execute(monitor::startSampling);
  }

  /** Thread-safe. */
  CompletableFuture<WorkerReport> createReport() {
    return completedFuture(monitor)
        .thenComposeAsync(_ -> monitor.createReport(Map.of()), parts.loop());
  }

  int getLocalNodeId() {
    return parts.rpc().getLocalNodeId();
  }

  /** Runs {@code task} on a background thread. Thread-safe. */
  <T> CompletableFuture<T> runInBackground(Callable<T> task) {
    return completedFuture(task).thenComposeAsync(parts.loop()::offload, parts.loop());
  }

  /** Calls the same worker of {@code nodeId}. Thread-safe. */
  <Q, R> CompletableFuture<R> call(int nodeId, Method<Q, R> method, Q request, long timeoutNanos) {
    return parts.call(nodeId, method, request, timeoutNanos);
  }

  private CompletableFuture<ExpiryResult> expireCheckpoints(CheckpointFilter filter) {
    List<CompletableFuture<Void>> syncs = new ArrayList<>();
    List<ExpiryResult.Refusal> refusals = new ArrayList<>();
    int alreadyExpiredCount = 0;
    for (LocalCopy copy : parts.listCopies()) {
      for (CheckpointReport each : monitor.describeCheckpoints(copy)) {
        if (!filter.matches(each)) {
          continue;
        }
        if (each.state() == CheckpointReport.State.EXPIRED) {
          alreadyExpiredCount++;
          continue;
        }
        try {
          syncs.add(parts.replication().expireCheckpoint(copy.status().shard(), each.consumer()));
        } catch (DatabaseException error) {
          refusals.add(
              new ExpiryResult.Refusal(
                  each.database(), each.shard(), each.node(), each.consumer(), error.getReason()));
        }
      }
    }
    ExpiryResult result = new ExpiryResult(syncs.size(), alreadyExpiredCount, refusals, List.of());
    return Futures.collectAll(syncs).thenApply(_ -> result);
  }

  private CompletableFuture<Integer> acceptLoss(LossAcceptance acceptance) {
    LOGGER.warn("An operator accepted the loss of saved changes of shards {}", acceptance.shards());
    return parts.replication().acceptLosses(acceptance.shards());
  }

  private CompletableFuture<Release> declareLost(int nodeId) {
    LOGGER.warn("An operator declared node {} lost", nodeId);
    return parts
        .metadata()
        .declareLost(nodeId)
        .thenComposeAsync(
            isVoterReleased ->
                parts
                    .replication()
                    .declareLost(nodeId)
                    .thenApply(copyCount -> new Release(copyCount, isVoterReleased)),
            parts.loop());
  }
}
