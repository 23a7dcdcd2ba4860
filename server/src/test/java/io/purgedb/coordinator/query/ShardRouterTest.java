package io.purgedb.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.load.ClusterLoad;
import io.purgedb.cluster.load.LoadReport;
import io.purgedb.cluster.load.LoadReport.QueryLoad;
import io.purgedb.coordinator.fanout.QueryContext;
import io.purgedb.coordinator.fanout.ShardRouter;
import io.purgedb.model.DatabaseException;
import io.purgedb.shard.ShardMethod;
import io.purgedb.shard.ShardMethod.Response;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.ShardQuery.Answer;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedEventLoop;
import io.purgedb.testing.SimulatedNetwork;
import io.purgedb.testing.SimulatedProcess;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 0 routes; each node answers with its own id. */
class ShardRouterTest {
  private static final int CLUSTER_SIZE = 9;
  private static final int SHARD_COUNT = 64;
  private static final Codec<Integer> INTEGER = new Codec<>(ByteBuf::writeInt, ByteBuf::readInt);
  private static final ShardMethod<Integer, Integer> METHOD =
      ShardMethod.create(MethodId.FETCH_DOCUMENTS, INTEGER, INTEGER);

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private final DatabaseInfo database =
      new InMemoryMetadataService(CLUSTER_SIZE).createDatabase("patients", SHARD_COUNT);
  private final List<SimulatedProcess> processes = new ArrayList<>();
  private final List<Integer> calledNodeIds = new ArrayList<>();
  private BiFunction<Integer, BitSet, CompletableFuture<Response<Integer>>> responder =
      ShardRouterTest::answerRequest;
  private final List<Integer> zoneNodeIds = new ArrayList<>();
  private SimulatedEventLoop routerLoop;
  private Rpc routerRpc;
  private ShardRouter router;

  @BeforeEach
  void startNodes() {
    for (int index = 0; index < CLUSTER_SIZE; index++) {
      int nodeId = index;
      processes.add(scheduler.createProcess("node" + nodeId));
      SimulatedEventLoop loop = processes.getLast().createLoop();
      Rpc rpc = new Rpc(loop, network.createEndpoint(nodeId, 0, loop));
      rpc.register(
          METHOD.method(),
          request -> {
            calledNodeIds.add(nodeId);
            return responder.apply(nodeId, request.shards());
          });
      if (nodeId == 0) {
        routerLoop = loop;
        routerRpc = rpc;
        router = new ShardRouter(loop, rpc, zoneNodeIds::contains, database -> database);
      }
    }
  }

  @Test
  void usesLocalCopiesFirstAndOneMessagePerNode() {
    Map<Integer, Integer> nodeIdsByShard = routeAll(_ -> ShardQuery.ANY_COPY);
    nodeIdsByShard.forEach(
        (shard, nodeId) ->
            assertThat(nodeId == 0).isEqualTo(database.placement().get(shard).contains(0)));
    assertThat(calledNodeIds).doesNotHaveDuplicates().hasSizeLessThan(CLUSTER_SIZE);
  }

  @Test
  void prefersTheCopyInTheLocalZone() {
    int shard =
        IntStream.range(0, SHARD_COUNT)
            .filter(next -> !database.placement().get(next).contains(0))
            .findFirst()
            .orElseThrow();
    for (int nodeId : database.placement().get(shard)) {
      zoneNodeIds.clear();
      zoneNodeIds.add(nodeId);
      assertThat(routeAll(_ -> ShardQuery.ANY_COPY)).containsEntry(shard, nodeId);
    }
  }

  @Test
  void loadedCopyGetsQueriesInProportionToItsCapacity() {
    List<Integer> nodeIds = database.placement().get(0);
    // The capacities are 0.25, 1 and 0.5.
    setQueryLoads(
        Map.of(
            nodeIds.get(0), new QueryLoad(120_000, 1, 1),
            nodeIds.get(1), new QueryLoad(0, 1, 1),
            nodeIds.get(2), new QueryLoad(0, 0.5f, 1)));
    assertThat(nodeIds.get(0)).isZero();

    int[] counts = new int[CLUSTER_SIZE];
    for (int count = 0; count < 1000; count++) {
      counts[routeRequest(_ -> ShardQuery.ANY_COPY).get(0)]++;
    }

    assertThat(counts[0]).isBetween(560, 660);
    assertThat(counts[nodeIds.get(1)]).isEqualTo(1000 - counts[0]);
    assertThat(routeRequest(_ -> 0)).containsEntry(0, 0);
  }

  @Test
  void similarLoadsChangeNoRoute() {
    Map<Integer, Integer> expected = routeAll(_ -> ShardQuery.ANY_COPY);

    setQueryLoads(Map.of(0, new QueryLoad(2_000, 1, 1), 4, new QueryLoad(0, 0.9f, 1)));

    for (int count = 0; count < 100; count++) {
      assertThat(routeRequest(_ -> ShardQuery.ANY_COPY)).isEqualTo(expected);
    }
  }

  @Test
  void roundsOfOneRequestUseTheSameCopies() {
    for (int count = 0; count < 50; count++) {
      QueryContext context = new QueryContext(() -> {}, () -> true);
      setQueryLoads(Map.of(0, new QueryLoad(120_000, 1, 1)));
      Map<Integer, Integer> firstRound = routeAll(_ -> ShardQuery.ANY_COPY, context);

      setQueryLoads(Map.of());

      assertThat(routeAll(_ -> ShardQuery.ANY_COPY, context)).isEqualTo(firstRound);
    }
  }

  @Test
  void slowNodeIsHedgedThenAvoidedAndUsedAgainAfterItRecovers() {
    responder =
        (nodeId, shards) ->
            nodeId == 0
                ? routerLoop
                    .delay(Duration.ofMillis(300).toNanos())
                    .thenCompose(_ -> answerRequest(0, shards))
                : answerRequest(nodeId, shards);
    for (int count = 0; count < 4; count++) {
      assertThat(routeAll(_ -> 0).values()).doesNotContain(0);
    }
    calledNodeIds.clear();
    routeAll(_ -> 0);
    assertThat(calledNodeIds).doesNotContain(0);
    responder = ShardRouterTest::answerRequest;
    for (int count = 0; count < 3; count++) {
      scheduler.runFor(Duration.ofSeconds(1));
      routeAll(_ -> 0);
    }
    assertThat(routeAll(_ -> 0).values()).contains(0);
  }

  @Test
  void briefStallOfAPreferredCopyStartsNoHedge() {
    routeAll(_ -> 0);
    responder =
        (nodeId, shards) ->
            nodeId == 0
                ? routerLoop
                    .delay(Duration.ofMillis(200).toNanos())
                    .thenCompose(_ -> answerRequest(0, shards))
                : answerRequest(nodeId, shards);

    routeAll(_ -> 0).forEach((shard, nodeId) -> assertThat(nodeId).isEqualTo(getNodeId(shard, 0)));
  }

  @Test
  void requestsDeferredShardsAgainFromTheSameNode() {
    responder =
        (nodeId, shards) -> {
          BitSet answered = shards.get(0, shards.nextSetBit(0) + 1);
          BitSet deferred = (BitSet) shards.clone();
          deferred.andNot(answered);
          return CompletableFuture.completedFuture(
              new Response<>(List.of(new Answer<>(answered, nodeId)), deferred));
        };
    routeAll(_ -> 1).forEach((shard, nodeId) -> assertThat(nodeId).isEqualTo(getNodeId(shard, 1)));
  }

  @Test
  void preferredCopyTakesPrecedenceOverTheLocalCopy() {
    routeAll(_ -> 2)
        .forEach(
            (shard, nodeId) ->
                assertThat(nodeId).isEqualTo(database.placement().get(shard).get(2)));
  }

  @Test
  void killedAndPausedNodesFailNoQueryAndAreSkippedAfterwards() {
    processes.get(1).crash();
    processes.get(2).pause();
    assertThat(routeAll(_ -> 0).values()).doesNotContain(1, 2);
    // A hedge can answer before the failure detector has noticed the pause.
    scheduler.runUntil(() -> !routerRpc.isResponsive(2));
    calledNodeIds.clear();
    routeAll(_ -> 0);
    assertThat(calledNodeIds).doesNotHaveDuplicates();
  }

  @Test
  void hedgesAroundResponsiveNodesThatNeverAnswer() {
    responder =
        (nodeId, shards) -> nodeId < 2 ? new CompletableFuture<>() : answerRequest(nodeId, shards);
    assertThat(routeAll(_ -> 0).values()).doesNotContain(0, 1);
  }

  @Test
  void backlogOnEveryCopyIsNotMultipliedByHedges() {
    routeAll(_ -> ShardQuery.ANY_COPY);
    int callsPerQuery = calledNodeIds.size();
    responder =
        (nodeId, shards) ->
            routerLoop
                .delay(Duration.ofSeconds(2).toNanos())
                .thenCompose(_ -> answerRequest(nodeId, shards));
    for (int count = 0; count < 400; count++) {
      if (count == 200) {
        calledNodeIds.clear();
      }
      startQuery(_ -> ShardQuery.ANY_COPY);
      scheduler.runFor(Duration.ofMillis(20));
    }
    assertThat(calledNodeIds.size() / 200.0 / callsPerQuery).isBetween(0.9, 1.1);
  }

  @Test
  void lateAnswerIsNotCountedBesideItsHedge() {
    responder =
        (nodeId, shards) -> {
          CompletableFuture<Response<Integer>> response = new CompletableFuture<>();
          if (nodeId != 0) {
            return answerRequest(nodeId, shards);
          }
          routerLoop.schedule(
              Duration.ofSeconds(1).toNanos(),
              () -> response.complete(answerRequest(0, shards).join()));
          return response;
        };
    assertThat(routeAll(_ -> ShardQuery.ANY_COPY).values()).doesNotContain(0);
    scheduler.runFor(Duration.ofSeconds(2));
  }

  @Test
  void findsTheOnlyCopyThatDoesNotDecline() {
    responder =
        (nodeId, shards) -> {
          BitSet accepted = new BitSet();
          shards.stream()
              .filter(shard -> getNodeId(shard, shard % 3) == nodeId)
              .forEach(accepted::set);
          return answerRequest(nodeId, accepted);
        };
    routeAll(_ -> ShardQuery.ANY_COPY)
        .forEach((shard, nodeId) -> assertThat(nodeId).isEqualTo(getNodeId(shard, shard % 3)));
  }

  @Test
  void retriesWhileEveryCopyDeclinesBriefly() {
    long readyNanos = scheduler.getNanos() + Duration.ofMillis(300).toNanos();
    responder =
        (nodeId, shards) ->
            answerRequest(nodeId, scheduler.getNanos() < readyNanos ? new BitSet() : shards);
    assertThat(routeAll(_ -> ShardQuery.ANY_COPY)).hasSize(SHARD_COUNT);
  }

  @Test
  void failsWith503IfEveryCopyOfOneShardDeclines() {
    responder =
        (nodeId, shards) -> {
          BitSet accepted = (BitSet) shards.clone();
          accepted.clear(7);
          return answerRequest(nodeId, accepted);
        };
    assertThat(awaitFailureStatus()).isEqualTo(503);
  }

  @Test
  void isolatedNodeFailsWith503BeforeTheCallTimeout() {
    network.isolate(0);
    assertThat(awaitFailureStatus()).isEqualTo(503);
    assertThat(scheduler.getNanos()).isLessThan(Duration.ofSeconds(5).toNanos());
  }

  @Test
  void passesOnAClientErrorWithoutAskingOtherCopies() {
    responder = (_, _) -> CompletableFuture.failedFuture(DatabaseException.createBadRequest("bad"));
    assertThat(awaitFailureStatus()).isEqualTo(400);
    assertThat(calledNodeIds).doesNotHaveDuplicates();
  }

  private int getNodeId(int shard, int copyIndex) {
    return database.placement().get(shard).get(copyIndex);
  }

  private static CompletableFuture<Response<Integer>> answerRequest(int nodeId, BitSet shards) {
    return CompletableFuture.completedFuture(
        new Response<>(shards.isEmpty() ? List.of() : List.of(new Answer<>(shards, nodeId))));
  }

  private CompletableFuture<List<Answer<Integer>>> startQuery(IntUnaryOperator getPreferredCopy) {
    return startQuery(getPreferredCopy, QueryContext.INTERNAL);
  }

  private CompletableFuture<List<Answer<Integer>>> startQuery(
      IntUnaryOperator getPreferredCopy, QueryContext context) {
    BitSet shards = ShardQuery.getAllShards(database);
    ShardQuery<Integer, Integer> query =
        new ShardQuery<>(database, METHOD, shards, _ -> 0, getPreferredCopy);
    return CompletableFuture.supplyAsync(() -> router.route(query, context), routerLoop)
        .thenCompose(future -> future);
  }

  private int awaitFailureStatus() {
    CompletableFuture<?> query = startQuery(_ -> ShardQuery.ANY_COPY);
    scheduler.runUntil(query::isDone);
    return ((DatabaseException) query.exceptionNow()).getStatus();
  }

  /** Returns the node that answered each shard, and asserts that exactly one did. */
  private Map<Integer, Integer> routeAll(IntUnaryOperator getPreferredCopy) {
    return routeAll(getPreferredCopy, QueryContext.INTERNAL);
  }

  private Map<Integer, Integer> routeRequest(IntUnaryOperator getPreferredCopy) {
    return routeAll(getPreferredCopy, new QueryContext(() -> {}, () -> false));
  }

  /** The other nodes report that they are idle. */
  private void setQueryLoads(Map<Integer, QueryLoad> loadsByNodeId) {
    Map<Integer, LoadReport> reports = new TreeMap<>();
    for (int nodeId = 0; nodeId < CLUSTER_SIZE; nodeId++) {
      QueryLoad load = loadsByNodeId.getOrDefault(nodeId, QueryLoad.IDLE);
      reports.put(
          nodeId, new LoadReport(new LoadReport.Delays(0, 0, 0), load, null, 100, 0, false, 0, 0));
    }
    router.setLoad(new ClusterLoad(0, reports, true));
  }

  private Map<Integer, Integer> routeAll(IntUnaryOperator getPreferredCopy, QueryContext context) {
    Map<Integer, Integer> nodeIdsByShard = new TreeMap<>();
    for (Answer<Integer> answer : scheduler.await(startQuery(getPreferredCopy, context))) {
      answer.shards().stream()
          .forEach(
              shard -> {
                assertThat(database.placement().get(shard)).contains(answer.result());
                assertThat(nodeIdsByShard.put(shard, answer.result())).isNull();
              });
    }
    assertThat(nodeIdsByShard).hasSize(SHARD_COUNT);
    return nodeIdsByShard;
  }
}
