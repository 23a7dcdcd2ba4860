package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.document.DocumentCoordinator;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.coordinator.rule.RuleCoordinator;
import io.purgedb.coordinator.rule.RuleStore;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.model.ShardId;
import io.purgedb.node.Worker;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.replication.sync.ConfirmationProtocol;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.rule.RuleSelector;
import io.purgedb.rule.RuleTarget;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.Messages;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** One shard, whose erasure rules a test changes in place of an order. */
abstract class CopyRuleTestBase {
  static final byte[] ID = "record".getBytes(UTF_8);
  static final RuleId RULE_ID = new RuleId(0x4711, 1);

  /** The value that the rule {@link #RULE_ID} selects. */
  static final String MATCH = "qzerased";

  static final String OTHER = "qzretained";

  static final int READ_METHOD_ID = 0;
  static final int PROPOSE_METHOD_ID = 1;
  static final int MERGE_METHOD_ID = 2;
  static final int EDIT_METHOD_ID = 3;
  private static final int APPLY_METHOD_ID = 165;

  /** The network loses the requests of these methods. */
  final Set<Integer> droppedMethodIds = new HashSet<>();

  Scheduler scheduler;
  SimulatedCluster cluster;
  SimulatedNetwork network;
  SimulatedNode first;
  SimulatedNode second;
  SimulatedNode third;
  private int serialNumber;

  void startCluster(long seed) {
    startCluster(seed, ClusterConfig::createSingleShard);
  }

  void startCluster(long seed, Function<RandomGenerator, ClusterConfig> configFactory) {
    scheduler = new Scheduler(seed);
    cluster = new SimulatedCluster(scheduler, configFactory.apply(scheduler.createRandom()), null);
    network = cluster.network;
    network.setFilter(
        (_, _, message) -> droppedMethodIds.stream().noneMatch(id -> isCall(message, id)));
    List<Integer> nodeIds = cluster.getDatabase().placement().getFirst();
    first = cluster.nodes.get(nodeIds.get(0));
    second = cluster.nodes.get(nodeIds.get(1));
    third = cluster.nodes.get(nodeIds.get(2));
    awaitEqualCopies();
  }

  static boolean isCall(byte[] message, int methodId) {
    return Messages.isRequest(message) && (byte) Messages.getMethodId(message) == (byte) methodId;
  }

  void suspendAntiEntropy() {
    droppedMethodIds.addAll(List.of(SyncProtocol.PULL.id(), ConfirmationProtocol.CONFIRM.id()));
    runForMillis(100);
  }

  /** Ends all network faults, and waits until every copy has completed its rounds. */
  void healNetwork() {
    network.heal();
    network.releaseHeldMessages();
    droppedMethodIds.clear();
    runForMillis(7000);
    awaitEqualCopies();
  }

  void awaitEqualCopies() {
    scheduler.runUntil(() -> cluster.findDivergence() == null);
  }

  void runForMillis(int millis) {
    scheduler.runFor(Duration.ofMillis(millis));
  }

  void startNode(SimulatedNode node) {
    node.start();
    scheduler.runUntil(() -> !node.getCopies().isEmpty());
  }

  static byte[] encodeSelector(String patient) {
    return ("{\"patient\":\"" + patient + "\"}").getBytes(UTF_8);
  }

  Rule createRule(RulePhase phase) {
    return createRule(RULE_ID, phase, MATCH);
  }

  Rule createRule(RuleId id, RulePhase phase, String patient) {
    Selector selector = Selector.parseExact(encodeSelector(patient));
    return new Rule(
        id, phase, RuleSelector.hashSelector(selector, cluster.getDatabase().hashKey()));
  }

  static Rule createRelease() {
    return new Rule(RULE_ID, RulePhase.RELEASED, new RuleSelector.None());
  }

  static Edit createOrderByIds() {
    return new Edit.PurgeAll(ID, Edit.PurgeAll.CURRENT_EPOCH, null, RULE_ID);
  }

  DocumentKey getKey() {
    return cluster.getDatabase().computeKey(ID);
  }

  ShardId getShard() {
    return cluster.getDatabase().getShard(getKey());
  }

  static DocumentCoordinator createCoordinator(SimulatedNode node) {
    return new DocumentCoordinator(
        node.getWorkers().stream().map(Worker::getReplication).toList(), WriteRouting.LOCAL_COPY);
  }

  static <T> CompletableFuture<T> callRuleStore(
      SimulatedNode node, Function<RuleStore, CompletableFuture<T>> request) {
    return node.call(() -> request.apply(new RuleCoordinator(createCoordinator(node))));
  }

  /** Saves {@code rule} through the first node, and lets it reach every connected copy. */
  void applyRule(Rule rule, RuleTarget... targets) {
    scheduler.await(
        callRuleStore(
            first, store -> store.applyRules(getShard(), List.of(targets), List.of(rule))));
    runForMillis(20);
  }

  /** Stores {@code rule} on {@code nodes} only. Anti-entropy must be suspended. */
  void storeRule(Rule rule, SimulatedNode... nodes) {
    droppedMethodIds.add(APPLY_METHOD_ID);
    for (SimulatedNode node : nodes) {
      callRuleStore(node, store -> store.applyRules(getShard(), List.of(), List.of(rule)));
      scheduler.runUntil(() -> hasRule(node, rule));
    }
    droppedMethodIds.remove(APPLY_METHOD_ID);
  }

  static boolean hasRule(SimulatedNode node, Rule rule) {
    Document record = RuleCodec.encodeRecord(rule);
    return Scenario.getCopy(node).store().getDigest(record.key()) == record.computeDigest();
  }

  CompletableFuture<Void> enforceOnAllCopies() {
    return callRuleStore(first, store -> store.enforceOnAllCopies(getShard(), List.of(RULE_ID)));
  }

  Content createContent(String patient) {
    String body = "{\"patient\":\"%s\",\"serial\":%d}".formatted(patient, ++serialNumber);
    return new Content(false, body.getBytes(UTF_8), new byte[0]);
  }

  Edit createUpdate(Revision parent, String patient) {
    return new Edit.Update(ID, parent, createContent(patient));
  }

  /** Returns the replicated write of a new child of {@code ancestors}, which are newest first. */
  Edit.Replicate createBranch(String patient, Revision... ancestors) {
    List<Revision> path = new ArrayList<>(List.of(ancestors));
    int generation = path.isEmpty() ? 1 : path.getFirst().generation() + 1;
    path.addFirst(new Revision(generation, 0, ++serialNumber));
    return new Edit.Replicate(ID, path, createContent(patient));
  }

  CompletableFuture<EditResult> sendEdit(SimulatedNode node, Edit edit) {
    return node.call(() -> createCoordinator(node).edit(cluster.getDatabase(), edit));
  }

  /** Saves {@code edit} through the first node, and returns the first revision of its result. */
  Revision saveEdit(Edit edit) {
    CompletableFuture<EditResult> response = sendEdit(first, edit);
    assertThat(getStatus(response)).isEqualTo(200);
    runForMillis(20);
    return response.resultNow().revisions().stream().findFirst().orElse(null);
  }

  /** Makes the third copy alone store {@code edit}, and leaves anti-entropy suspended. */
  void storeOnThirdOnly(Edit edit) {
    awaitEqualCopies();
    suspendAntiEntropy();
    droppedMethodIds.add(EDIT_METHOD_ID);
    network.isolate(second.id);
    network.blockOneWay(third.id, first.id);
    assertThat(getStatus(sendEdit(first, edit))).isEqualTo(503);
    assertThat(loadState(third).computeDigest()).isNotEqualTo(loadState(first).computeDigest());
    // The admission on the first copy outlasts the request.
    runForMillis(3000);
    network.heal();
    droppedMethodIds.remove(EDIT_METHOD_ID);
    runForMillis(1000);
  }

  CompletableFuture<Document> startRead(SimulatedNode node) {
    return node.call(() -> createCoordinator(node).read(cluster.getDatabase(), ID, false));
  }

  Document loadState(SimulatedNode node) {
    return scheduler.await(node.call(() -> Scenario.getCopy(node).store().load(getKey(), true)));
  }

  /** Waits for {@code request}, and returns its error, or null if it succeeded. */
  DatabaseException awaitError(CompletableFuture<?> request) {
    scheduler.runUntil(request::isDone);
    return request.isCompletedExceptionally() ? (DatabaseException) request.exceptionNow() : null;
  }

  int getStatus(CompletableFuture<?> request) {
    DatabaseException error = awaitError(request);
    return error == null ? 200 : error.getStatus();
  }

  void assertForbidden(SimulatedNode node, Edit edit) {
    CompletableFuture<EditResult> response = sendEdit(node, edit);
    assertThat(getStatus(response)).isEqualTo(403);
    assertThat(awaitError(response).getError()).isEqualTo("forbidden");
    assertThat(awaitError(response).getReason()).contains("erasure order " + RULE_ID);
  }

  /** Heals the network, and checks the leaves through each node. */
  void assertConvergesTo(Revision... expectedLeaves) {
    healNetwork();
    for (SimulatedNode node : cluster.listUnfencedNodes()) {
      CompletableFuture<Document> read = startRead(node);
      assertThat(getStatus(read)).isEqualTo(200);
      assertThat(read.resultNow().leaves())
          .map(Leaf::revision)
          .containsExactlyInAnyOrder(expectedLeaves);
    }
  }

  void assertErased(String text) {
    scheduler.runFor(ClusterConfig.ERASURE_DEADLINE);
    assertThat(cluster.nodes).noneMatch(node -> node.disk.containsText(text));
  }
}
