package io.purgedb.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.load.LoadMonitor;
import io.purgedb.cluster.load.WorkerProbe;
import io.purgedb.coordinator.fanout.QueryContext;
import io.purgedb.coordinator.fanout.ShardRouter;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.shard.ShardMethod;
import io.purgedb.shard.ShardMethod.Request;
import io.purgedb.shard.ShardMethod.Response;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.ShardQuery.Answer;
import io.purgedb.testing.KnownBugs;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedEventLoop;
import io.purgedb.testing.SimulatedNetwork;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node routes global queries, and serves calls in order, each in the same time. */
class QueryOverloadTest {
  private static final int SHARD_COUNT = 128;
  private static final int COPY_COUNT = 3;
  private static final Codec<Integer> INTEGER = new Codec<>(ByteBuf::writeInt, ByteBuf::readInt);
  private static final ShardMethod<Integer, Integer> METHOD =
      ShardMethod.create(MethodId.FETCH_DOCUMENTS, INTEGER, INTEGER);
  private static final long SERVICE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** In queries per second. Each query needs one node of every replica set. */
  private static final double CAPACITY = COPY_COUNT * 1e9 / SERVICE_NANOS;

  private record QueuedCall(BitSet shards, CompletableFuture<Response<Integer>> response) {}

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private final Random random = new Random(1);
  private final List<Node> nodes = new ArrayList<>();
  private DatabaseInfo database;
  private int successCount;
  private int refusalCount;
  private long maxLatencyNanos;

  @ParameterizedTest
  @CsvSource({"60, true, 1.6", "12, false, 1.6", "12, true, 1.6", "12, false, 4"})
  void overloadCostsOnlyTheExcess(int nodeCount, boolean hasZones, double loadFactor) {
    startNodes(nodeCount, hasZones);
    offerQueries(loadFactor * CAPACITY, 6, nodes);
    offerQueries(loadFactor * CAPACITY, 6, nodes);

    assertThat(successCount / 6.0).isGreaterThan(0.9 * CAPACITY);
    assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofSeconds(3));

    offerQueries(CAPACITY / 2, 4, nodes);
    offerQueries(CAPACITY / 2, 2, nodes);
    assertThat(refusalCount).isZero();
  }

  @Test
  void overloadOfOneZoneUsesTheCopiesOfTheOthers() {
    startNodes(12, true);
    List<Node> zone = nodes.stream().filter(node -> node.id % COPY_COUNT == 0).toList();
    offerQueries(0.7 * CAPACITY, 5, zone);
    offerQueries(0.7 * CAPACITY, 10, zone);

    assertThat(refusalCount).isZero();
    assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofSeconds(3));
  }

  /**
   * A copy that catches up holds each call for the timeout of its barrier, and then declines it.
   */
  @Test
  void expectedFailureOverloadDuringAHealCostsOnlyTheCapacityOfThatZone() {
    startNodes(12, true);
    nodes.stream()
        .filter(node -> node.id % COPY_COUNT == 0)
        .forEach(node -> node.barrierNanos = TimeUnit.SECONDS.toNanos(5));
    offerQueries(3 * CAPACITY, 6, nodes);
    offerQueries(3 * CAPACITY, 6, nodes);

    assertThat(successCount).isPositive();
    KnownBugs.expectFailure(
        "C12",
        () -> {
          assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofSeconds(3));
          assertThat(successCount / 6.0).isGreaterThan(0.9 * CAPACITY * 2 / COPY_COUNT);
        });
  }

  @Test
  void loadReportsKeepTheQueuesOfEqualNodesAndOfASlowZoneShort() {
    startNodes(12, true);
    startLoadReports();
    offerQueries(0.8 * CAPACITY, 10, nodes);
    assertThat(refusalCount).isZero();
    assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofMillis(250));

    // No call of a slow zone is later than the others of its query, so only reports reveal it.
    nodes.stream()
        .filter(node -> node.id % COPY_COUNT == 0)
        .forEach(node -> node.serviceNanos *= 3);
    offerQueries(0.6 * CAPACITY, 5, nodes);
    offerQueries(0.6 * CAPACITY, 10, nodes);

    assertThat(refusalCount).isZero();
    assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofMillis(600));
  }

  @Test
  void loadReportsLetAnOverloadDuringAHealBeRefusedOnArrival() {
    startNodes(12, true);
    startLoadReports();
    nodes.stream()
        .filter(node -> node.id % COPY_COUNT == 0)
        .forEach(node -> node.barrierNanos = TimeUnit.SECONDS.toNanos(5));
    offerQueries(3 * CAPACITY, 12, nodes);
    offerQueries(3 * CAPACITY, 6, nodes);

    assertThat(successCount / 6.0).isGreaterThan(0.9 * CAPACITY * 2 / COPY_COUNT);
    assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofSeconds(8));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void overloadCostsOnlyTheCapacityOfAZoneThatDeclinesItsCalls(int declineMillis) {
    startNodes(12, true);
    startLoadReports();
    nodes.stream()
        .filter(node -> node.id % COPY_COUNT == 0)
        .forEach(node -> node.barrierNanos = TimeUnit.MILLISECONDS.toNanos(declineMillis));
    offerQueries(1.5 * CAPACITY, 12, nodes);
    offerQueries(1.5 * CAPACITY, 6, nodes);

    assertThat(successCount / 6.0).isGreaterThan(0.9 * CAPACITY * 2 / COPY_COUNT);
    assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofSeconds(3));
  }

  @Test
  void zoneThatDeclinesItsCallsGetsFewOfThemUntilItAnswers() {
    startNodes(12, true);
    startLoadReports();
    Node returningNode = nodes.getFirst();
    returningNode.barrierNanos = 1;
    offerQueries(CAPACITY / 2, 2, nodes);
    returningNode.receivedCount = 0;
    offerQueries(CAPACITY / 2, 10, nodes);
    double fairCount = CAPACITY / 2 * 10 / COPY_COUNT;
    assertThat(returningNode.receivedCount / fairCount).isLessThan(0.4);

    returningNode.barrierNanos = 0;
    offerQueries(CAPACITY / 2, 2, nodes);
    returningNode.receivedCount = 0;
    offerQueries(CAPACITY / 2, 10, nodes);

    assertThat(returningNode.receivedCount / fairCount).isGreaterThan(0.8);
  }

  @Test
  void coordinatorsWithoutZonesUseAllCopiesEqually() {
    startNodes(12, false);
    nodes.forEach(node -> scheduler.await(node.startQuery(QueryContext.INTERNAL)));

    assertThat(nodes).extracting(node -> node.receivedCount).containsOnly(12 / COPY_COUNT);
  }

  @Test
  void backlogRefusesNoExemptQuery() {
    startNodes(12, false);
    Node node = nodes.getFirst();
    offerQueries(8 * CAPACITY, 2, List.of(node));
    CompletableFuture<?> refused = node.startQuery(new QueryContext(() -> {}, () -> true));
    CompletableFuture<?> exempt = node.startQuery(new QueryContext(() -> {}, () -> false));

    scheduler.await(exempt);
    assertThat(ShardRouter.isOverloadError(refused.exceptionNow())).isTrue();
  }

  @Test
  void callsThatOthersOvertakeAreNoBacklog() {
    startNodes(6, false);
    nodes.forEach(node -> node.isStalled = _ -> random.nextBoolean());
    offerQueries(CAPACITY / 2, 10, nodes);

    assertThat(nodes).allMatch(node -> node.stalledCalls.size() > 64);
    assertThat(refusalCount).isZero();
  }

  @Test
  void cancelledRequestCancelsItsCallsOnAllNodes() {
    startNodes(12, false);
    nodes.forEach(node -> node.isStalled = _ -> true);
    AtomicBoolean isAborted = new AtomicBoolean();
    CompletableFuture<?> query = nodes.getFirst().startQuery(createContext(isAborted));
    scheduler.runFor(Duration.ofMillis(100));
    assertThat(listStalledCalls()).hasSize(4).noneMatch(CompletableFuture::isDone);

    isAborted.set(true);
    scheduler.runFor(Duration.ofMillis(100));

    assertThat(query).isCompletedExceptionally();
    assertThat(listStalledCalls()).hasSize(4).allMatch(CompletableFuture::isDone);
  }

  @Test
  void failureOfOneReplicaSetCancelsTheOtherCalls() {
    startNodes(12, false);
    nodes.forEach(node -> node.isStalled = _ -> true);
    CompletableFuture<?> query = nodes.getFirst().startQuery(QueryContext.INTERNAL);
    scheduler.runFor(Duration.ofMillis(100));

    listStalledCalls().getFirst().completeExceptionally(DatabaseException.createBadRequest("bad"));
    scheduler.runFor(Duration.ofMillis(100));

    assertThat(query).isCompletedExceptionally();
    assertThat(listStalledCalls()).hasSize(4).allMatch(CompletableFuture::isDone);
  }

  @Test
  void callThatLosesAgainstItsHedgeIsCancelled() {
    startNodes(12, false);
    nodes.get(3).isStalled = _ -> true;
    scheduler.await(nodes.getFirst().startQuery(QueryContext.INTERNAL));
    scheduler.runFor(Duration.ofMillis(100));

    assertThat(listStalledCalls()).hasSize(1).allMatch(CompletableFuture::isDone);
  }

  @Test
  void timeoutCancelsTheCallsAndIsNamedInTheError() {
    startNodes(3, false);
    nodes.forEach(node -> node.isStalled = _ -> true);
    CompletableFuture<?> query = nodes.getFirst().startQuery(QueryContext.INTERNAL);
    scheduler.runFor(Duration.ofSeconds(62));

    assertThat(query.exceptionNow()).hasMessageContaining("did not answer within 60 s");
    assertThat(listStalledCalls()).hasSize(3).allMatch(CompletableFuture::isDone);
  }

  @Test
  void retryRepeatsOnlyTheDeclinedShards() {
    startNodes(12, false);
    long readyNanos = scheduler.getNanos() + TimeUnit.MILLISECONDS.toNanos(300);
    nodes.subList(0, 3).forEach(node -> node.declineEndNanos = readyNanos);
    scheduler.await(nodes.getFirst().startQuery(QueryContext.INTERNAL));

    assertThat(nodes.subList(3, 12).stream().mapToInt(node -> node.receivedCount).sum())
        .isEqualTo(3);
  }

  @Test
  void callsOfANodeThatBecomesSlowAreHedgedWithinTheBudget() {
    startNodes(12, false);
    nodes.forEach(node -> node.serviceNanos = 0);
    nodes.get(3).isStalled = _ -> true;
    for (int count = 0; count < 200; count++) {
      nodes.getFirst().startQuery(QueryContext.INTERNAL);
    }
    scheduler.runFor(Duration.ofMillis(400));

    // The budget has 20 hedges, and earns one for each 20 of the 600 answers.
    assertThat(nodes.get(4).receivedCount + nodes.get(5).receivedCount).isBetween(20, 55);
  }

  private void startNodes(int nodeCount, boolean hasZones) {
    database = new InMemoryMetadataService(nodeCount).createDatabase("patients", SHARD_COUNT);
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      nodes.add(new Node(nodeId, hasZones));
    }
  }

  private void startLoadReports() {
    InMemoryMetadataService metadata = new InMemoryMetadataService(nodes.size());
    for (Node node : nodes) {
      SimulatedEventLoop loop = node.loop.getProcess().createLoop();
      LoadMonitor monitor =
          new LoadMonitor(
              loop, new Rpc(loop, network.createEndpoint(node.id, 1, loop)), metadata::getCurrent);
      monitor.addListener(node.router::setLoad);
      monitor.startReports(
          List.of(new WorkerProbe(node.loop, node.rpc.getQueryQueueMeter(), () -> 0)),
          () -> 0,
          () -> false);
    }
  }

  private List<CompletableFuture<?>> listStalledCalls() {
    return nodes.stream().flatMap(node -> node.stalledCalls.stream()).toList();
  }

  private static QueryContext createContext(AtomicBoolean isAborted) {
    return new QueryContext(
        () -> {
          if (isAborted.get()) {
            throw DatabaseException.createUnavailable("The client closed the connection.");
          }
        },
        () -> true);
  }

  /** Runs an open loop, and counts the queries that end meanwhile. */
  private void offerQueries(double queriesPerSecond, int durationSeconds, List<Node> coordinators) {
    successCount = 0;
    refusalCount = 0;
    maxLatencyNanos = 0;
    for (int count = 0; count < queriesPerSecond * durationSeconds; count++) {
      long startNanos = scheduler.getNanos();
      coordinators
          .get(random.nextInt(coordinators.size()))
          .startQuery(new QueryContext(() -> {}, () -> true))
          .whenComplete(
              (_, failure) -> {
                successCount += failure == null ? 1 : 0;
                refusalCount += failure == null ? 0 : 1;
                maxLatencyNanos = Math.max(maxLatencyNanos, scheduler.getNanos() - startNanos);
              });
      scheduler.runFor(Duration.ofNanos((long) (1e9 / queriesPerSecond)));
    }
  }

  private final class Node {
    final int id;
    final SimulatedEventLoop loop;
    final Rpc rpc;
    final ShardRouter router;
    final ArrayDeque<QueuedCall> queue = new ArrayDeque<>();
    final List<CompletableFuture<?>> stalledCalls = new ArrayList<>();
    Predicate<Request<Integer>> isStalled = _ -> false;
    long serviceNanos = SERVICE_NANOS;
    long declineEndNanos = Long.MIN_VALUE;
    long barrierNanos;
    int receivedCount;
    boolean isBusy;

    Node(int id, boolean hasZones) {
      this.id = id;
      loop = scheduler.createProcess("node" + id).createLoop();
      rpc = new Rpc(loop, network.createEndpoint(id, 0, loop));
      rpc.enableBacklogNotices(() -> true);
      rpc.register(METHOD.method(), this::receiveCall);
      router =
          new ShardRouter(
              loop, rpc, other -> hasZones && other % COPY_COUNT == id % COPY_COUNT, same -> same);
    }

    CompletableFuture<List<Answer<Integer>>> startQuery(QueryContext context) {
      ShardQuery<Integer, Integer> query =
          new ShardQuery<>(database, METHOD, ShardQuery.getAllShards(database), _ -> 0);
      return CompletableFuture.completedFuture(query)
          .thenComposeAsync(
              _ -> router.route(query, context), task -> loop.execute(WorkClass.QUERY, task));
    }

    private CompletableFuture<Response<Integer>> receiveCall(Request<Integer> request) {
      receivedCount++;
      CompletableFuture<Response<Integer>> response = new CompletableFuture<>();
      response.thenAccept(
          completed ->
              rpc.getQueryQueueMeter()
                  .recordResponse(completed.answers().isEmpty() ? 1 : 0, loop.getNanos()));
      if (scheduler.getNanos() < declineEndNanos) {
        response.complete(new Response<>(List.of()));
      } else if (barrierNanos > 0) {
        loop.schedule(barrierNanos, () -> response.complete(new Response<>(List.of())));
      } else if (isStalled.test(request)) {
        stalledCalls.add(response);
      } else {
        queue.add(new QueuedCall(request.shards(), response));
        serveNextCall();
      }
      return response;
    }

    private void serveNextCall() {
      while (!isBusy && !queue.isEmpty()) {
        QueuedCall call = queue.remove();
        if (!call.response.isDone()) {
          isBusy = true;
          loop.schedule(
              serviceNanos,
              () -> {
                isBusy = false;
                serveNextCall();
                call.response.complete(new Response<>(List.of(new Answer<>(call.shards, id))));
              });
        }
      }
    }
  }
}
