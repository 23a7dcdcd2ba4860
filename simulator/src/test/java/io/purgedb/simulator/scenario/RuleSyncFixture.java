package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentCoordinator;
import io.purgedb.coordinator.rule.RuleCoordinator;
import io.purgedb.coordinator.rule.RulePreparer;
import io.purgedb.coordinator.rule.RuleStore;
import io.purgedb.coordinator.rule.ShardRulePreparer;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.replication.sync.PrepareReplica;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.rule.RuleTarget;
import io.purgedb.selector.Selector;
import io.purgedb.shard.FetchEvaluator;
import io.purgedb.shard.ShardMethod;
import io.purgedb.shard.ShardQuery;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.Messages;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.storage.ShardStore;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedNetwork;
import io.purgedb.transport.Method;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One shard, on which a test runs the steps of an order by itself. The nodes are named after their
 * copy index, and the second one coordinates. A scan reads the first copy if it can.
 */
final class RuleSyncFixture {
  static final String MATCH = "{\"patient\":\"qzerased\"}";
  static final String OTHER = "{\"patient\":\"qzretained\"}";

  final Scheduler scheduler;
  final SimulatedCluster cluster;
  final SimulatedNetwork network;
  final SimulatedNode first;
  final SimulatedNode second;
  final SimulatedNode third;
  final SimulatedNode spare;
  final ShardId shard;
  private int idCount;

  RuleSyncFixture(long seed) {
    scheduler = new Scheduler(seed);
    ClusterConfig base = ClusterConfig.createSingleShard(scheduler.createRandom());
    cluster =
        new SimulatedCluster(
            scheduler,
            new ClusterConfig(3, 1, 1, 1, base.revsLimit(), base.routing(), base.worker()),
            null);
    network = cluster.network;
    List<Integer> nodeIds = cluster.getDatabase().placement().getFirst();
    first = cluster.nodes.get(nodeIds.get(0));
    second = cluster.nodes.get(nodeIds.get(1));
    third = cluster.nodes.get(nodeIds.get(2));
    spare = cluster.nodes.get(3);
    shard = new ShardId(cluster.getDatabase().id(), 0);
    awaitIdleCopies();
  }

  /** Returns a write of a new child of {@code parent}, or of a new root. */
  Edit.Replicate createWrite(String id, Revision parent, String body) {
    Revision revision = new Revision(parent == null ? 1 : parent.generation() + 1, 0, ++idCount);
    return new Edit.Replicate(
        id.getBytes(UTF_8),
        parent == null ? List.of(revision) : List.of(revision, parent),
        new Content(false, body.getBytes(UTF_8), new byte[0]));
  }

  Revision saveWrite(SimulatedNode node, String id, Revision parent, String body) {
    return saveEdit(node, createWrite(id, parent, body));
  }

  Revision saveEdit(SimulatedNode node, Edit edit) {
    return awaitSuccess(() -> startEdit(node, edit)).revisions().getFirst();
  }

  CompletableFuture<EditResult> startEdit(SimulatedNode node, Edit edit) {
    return node.call(() -> node.getDocuments().edit(cluster.getDatabase(), edit));
  }

  /**
   * Saves a revision on all copies, and a matching child on {@code holder} only. Returns the first.
   */
  Revision storeUnsavedMatch(SimulatedNode holder, String id) {
    Revision parent = saveWrite(second, id, null, OTHER);
    awaitIdleCopies();
    storeOnOneCopy(holder, List.of(createWrite(id, parent, MATCH)));
    return parent;
  }

  /** Leaves {@code holder} isolated. */
  void storeOnOneCopy(SimulatedNode holder, List<Edit.Replicate> writes) {
    network.isolate((holder == first ? third : first).id);
    network.blockOneWay(holder.id, second.id);
    for (Edit write : writes) {
      startEdit(second, write);
      scheduler.runFor(Duration.ofMillis(5));
    }
    scheduler.runFor(Duration.ofSeconds(1));
    network.heal();
    network.isolate(holder.id);
    restartNode(second);
    for (Edit.Replicate write : writes) {
      assertThat(listStoredRevisions(holder, new String(write.id(), UTF_8)))
          .contains(write.path().getFirst());
    }
  }

  Rule createRule(String selector) {
    return new Rule(
        new RuleId(1, ++idCount),
        RulePhase.BLOCKED,
        RuleSelector.hashSelector(
            Selector.parseExact(selector.getBytes(UTF_8)), cluster.getDatabase().hashKey()));
  }

  RulePreparer createPreparer() {
    return new ShardRulePreparer(second.getWorkers().getFirst().getParts());
  }

  RulePreparer.Scan scanShard(Rule rule, int maxMatchCount) {
    List<RulePreparer.Candidate> candidates =
        List.of(new RulePreparer.Candidate(rule, maxMatchCount));
    return awaitSuccess(() -> second.call(() -> createPreparer().scanShard(shard, candidates)));
  }

  CompletableFuture<RulePreparer.Result> startPrepare(RulePreparer.Scan scan, Rule rule) {
    return second.call(() -> scan.prepareRules(List.of(rule.id())));
  }

  /** Runs an order for {@link #MATCH} until it is saved, and returns the ids of its targets. */
  List<String> saveOrder() {
    Rule rule = createRule(MATCH);
    RulePreparer.Result result = scheduler.await(startPrepare(scanShard(rule, 100), rule));
    List<RuleTarget> targets = result.matches().stream().map(RulePreparer.Match::target).toList();
    RuleStore store =
        new RuleCoordinator(
            new DocumentCoordinator(
                List.of(second.getWorkers().getFirst().getReplication()),
                cluster.config.routing()));
    List<Rule> decision = List.of(rule.withPhase(RulePhase.ENFORCED));
    scheduler.await(second.call(() -> store.applyRules(shard, targets, decision)));
    return listIds(result);
  }

  static List<String> listIds(RulePreparer.Result result) {
    return result.matches().stream().map(RulePreparer.Match::id).toList();
  }

  /** Stores {@code rule} on the copy of each of {@code nodes}, without any message. */
  void storeRule(Rule rule, SimulatedNode... nodes) {
    for (SimulatedNode node : nodes) {
      scheduler.await(
          callLocally(
              node,
              PrepareReplica.RUN_STEP,
              new PrepareReplica.Step(shard, List.of(rule), PrepareReplica.NO_PEER)));
    }
  }

  /** Queries the copy of {@code node} for {@code id}. Yields its leaves, or null if it declines. */
  CompletableFuture<List<Revision>> startQuery(SimulatedNode node, String id) {
    DatabaseInfo database = cluster.getDatabase();
    return callLocally(
            node,
            FetchEvaluator.METHOD.method(),
            new ShardMethod.Request<>(
                database,
                ShardQuery.getAllShards(database),
                1,
                new FetchEvaluator.Parameters(List.of(computeKey(id)), List.of(0), false)))
        .thenApply(
            response ->
                response.answers().isEmpty()
                    ? null
                    : listRevisions(response.answers().getFirst().result().getFirst()));
  }

  private static <Q, R> CompletableFuture<R> callLocally(
      SimulatedNode node, Method<Q, R> method, Q request) {
    long timeoutNanos = Duration.ofMinutes(1).toNanos();
    return node.call(
        () -> node.getWorkers().getFirst().getParts().call(node.id, method, request, timeoutNanos));
  }

  List<Revision> readRevisions(SimulatedNode node, String id) {
    return listRevisions(
        awaitSuccess(
            () ->
                node.call(
                    () ->
                        node.getDocuments()
                            .read(cluster.getDatabase(), id.getBytes(UTF_8), false))));
  }

  List<Revision> listStoredRevisions(SimulatedNode node, String id) {
    ShardStore store =
        node.getWorkers()
            .get(shard.getWorkerIndex(node.getWorkers().size()))
            .getStore()
            .findShard(shard);
    return listRevisions(scheduler.await(node.call(() -> store.load(computeKey(id), false))));
  }

  private static List<Revision> listRevisions(Document document) {
    return document.leaves().stream().map(Leaf::revision).toList();
  }

  private DocumentKey computeKey(String id) {
    return cluster.getDatabase().computeKey(id.getBytes(UTF_8));
  }

  /**
   * Returns a filter that rejects the calls of {@code method} from {@code source} to {@code
   * target}. {@link SyncProtocol#FETCH} includes the fetches of stored records.
   */
  static SimulatedNetwork.MessageFilter rejectCalls(
      Method<?, ?> method, SimulatedNode source, SimulatedNode target) {
    return (sourceId, targetId, message) ->
        !(method.equals(SyncProtocol.FETCH)
                ? Messages.isFetch(message)
                : Messages.getMethodId(message) == method.id())
            || (source != null && sourceId != source.id)
            || (target != null && targetId != target.id);
  }

  void restartNode(SimulatedNode node) {
    node.crashProcess();
    node.start();
    scheduler.runUntil(() -> node.getQueries() != null);
  }

  /** Waits until the copies are equal, and their durable cursors have passed every change. */
  void awaitIdleCopies() {
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    runForSeconds(3);
  }

  void runForSeconds(int seconds) {
    scheduler.runFor(Duration.ofSeconds(seconds));
  }

  void stopFaults() {
    network.heal();
    network.setFilter((_, _, _) -> true);
    network.delayMessagesUnless((_, _, _) -> true, Duration.ZERO);
    network.releaseHeldMessages();
  }

  void assertConvergesTo(String id, Revision expected) {
    stopFaults();
    awaitIdleCopies();
    assertThat(readRevisions(second, id)).containsExactly(expected);
  }

  private <T> T awaitSuccess(Supplier<CompletableFuture<T>> request) {
    for (int attemptCount = 1; ; attemptCount++) {
      CompletableFuture<T> result = request.get();
      scheduler.runUntil(result::isDone);
      if (!result.isCompletedExceptionally()) {
        return result.resultNow();
      }
      assertThat(attemptCount).as("attempts, last %s", result.exceptionNow()).isLessThan(10);
      runForSeconds(1);
    }
  }
}
