package io.purgedb.simulator.scenario;

import static io.purgedb.model.RulePhase.BLOCKED;
import static io.purgedb.model.RulePhase.ENFORCED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.coordinator.rule.RuleCoordinator;
import io.purgedb.coordinator.rule.RuleStore;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.model.RuleId;
import io.purgedb.model.RuleRecords;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.rule.RuleTarget;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.storage.PurgeRecord;
import io.purgedb.storage.ShardStore;
import io.purgedb.testing.SimulatedFileSystem;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The durability of rules, and the operations of a {@link RuleStore}. */
class RuleStorageTest extends CopyRuleTestBase {
  @SeededTest
  void rulesSurviveTruncationCompactionAndPowerLoss(long seed) {
    startCluster(seed);
    List<Rule> rules =
        Stream.concat(
                IntStream.range(0, 300)
                    .mapToObj(index -> createRule(new RuleId(0, index), ENFORCED, "p" + index)),
                Stream.of(createRule(ENFORCED)))
            .toList();
    scheduler.await(callRuleStore(first, store -> store.applyRules(getShard(), List.of(), rules)));
    awaitEmptyPurgeLogs();
    scheduler.await(first.call(() -> Scenario.getCopy(first).worker().getStore().compact()));

    cluster.nodes.forEach(SimulatedNode::cutPower);
    cluster.nodes.forEach(this::startNode);
    awaitEqualCopies();

    List<RuleId> ruleIds = rules.stream().map(Rule::id).toList();
    List<Rule> storedRules =
        scheduler.await(callRuleStore(first, store -> store.readRules(getShard(), ruleIds)));
    assertThat(storedRules).isEqualTo(rules);
    assertEveryCopyEnforcesTheRule();
  }

  @SeededTest
  void restartedCopiesAcceptNoWriteBeforeTheirRulesAreLoaded(long seed) {
    startCluster(seed);
    applyRule(createRule(ENFORCED));
    awaitEmptyPurgeLogs();
    for (SimulatedNode node : cluster.nodes) {
      node.crashProcess();
      node.disk.setCacheMissRate(1);
      node.start();
      node.getProcess()
          .setOffloadInterceptor(
              (workClass, task) ->
                  scheduler.schedule(workClass == WorkClass.QUERY ? 500_000_000 : 0, task));
    }
    scheduler.runUntil(() -> cluster.getCopies().size() == 3);

    assertForbidden(first, createUpdate(null, MATCH));
  }

  @SeededTest
  void emptyDiskReceivesRulesThatHaveLeftThePurgeLogs(long seed) {
    startCluster(seed);
    applyRule(createRule(ENFORCED));
    awaitEmptyPurgeLogs();

    third.eraseDisk();
    startNode(third);

    assertEveryCopyEnforcesTheRule();
  }

  @SeededTest
  void reseedTransfersRules(long seed) {
    startCluster(seed);
    saveEdit(createUpdate(null, MATCH));
    network.isolate(third.id);
    applyRule(createRule(ENFORCED), new RuleTarget(RULE_ID, getKey(), 0, 1));
    for (SimulatedNode node : List.of(first, second)) {
      scheduler.await(
          node.call(
              () ->
                  Scenario.getCopy(node)
                      .worker()
                      .getReplication()
                      .expireCheckpoint(getShard(), "peer/2")));
      scheduler.runUntil(() -> Scenario.getPurgeLog(node).getRecordCount(0) == 0);
    }

    assertConvergesTo();
    assertEveryCopyEnforcesTheRule();
  }

  @SeededTest
  void moveTransfersRules(long seed) {
    startCluster(
        seed,
        random ->
            new ClusterConfig(
                3,
                1,
                1,
                1,
                4,
                WriteRouting.LOCAL_COPY,
                ClusterConfig.createSingleShard(random).worker()));
    applyRule(createRule(ENFORCED));
    awaitEmptyPurgeLogs();

    NodeInfo spare = new NodeInfo(3, "", "node3", 1, false);
    cluster
        .metadata
        .submit(new MetadataCommand.ChangeNodes(List.of(spare), List.of(third.id), false))
        .join();

    assertEveryCopyEnforcesTheRule();
    assertThat(cluster.nodes.get(3).getCopies()).hasSize(1);
  }

  @SeededTest
  void damagedRuleIsRestored(long seed) {
    startCluster(seed);
    Rule rule = createRule(ENFORCED);
    applyRule(rule);
    awaitEmptyPurgeLogs();
    long integrityId = Scenario.getCopy(third).store().getIntegrityId();
    String text = new String(rule.selector().json(), UTF_8);
    // The record may span two files, one of which then holds a whole half of the selector.
    int halfLength = text.length() / 2;
    for (String half : List.of(text.substring(0, halfLength), text.substring(halfLength))) {
      for (Path path : third.disk.findFilesContaining(half)) {
        third.disk.flipBit(path, third.disk.readPlaintext(path).lastIndexOf(half));
      }
    }

    if (seed % 2 == 0) {
      third.crashProcess();
      startNode(third);
    } else {
      third.call(
          () -> Scenario.getCopy(third).store().load(RuleRecords.computeKey(RULE_ID), false));
    }
    scheduler.runUntil(() -> Scenario.getCopy(third).store().getIntegrityId() != integrityId);

    assertEveryCopyEnforcesTheRule();
  }

  @SeededTest
  void copyServesOnlyWithItsUnreadableRule(long seed) {
    startCluster(seed);
    Rule rule = createRule(ENFORCED);
    applyRule(rule);
    awaitEmptyPurgeLogs();
    second.crashProcess();
    third.crashProcess();
    third.start();
    scheduler.runUntil(() -> !third.getCopies().isEmpty());
    String text = new String(rule.selector().json(), UTF_8);
    int halfLength = text.length() / 2;
    for (String half : List.of(text.substring(0, halfLength), text.substring(halfLength))) {
      for (Path path : third.disk.findFilesContaining(half)) {
        third.disk.injectReadError(path, third.disk.readPlaintext(path).lastIndexOf(half));
      }
    }
    runForMillis(40_000);

    assertThat(Scenario.getState(third)).isNotEqualTo(CopyStatus.State.SERVING);
    startNode(second);
    assertEveryCopyEnforcesTheRule();
  }

  @SeededTest
  void powerLossAtEachFileOperationOfADropLeavesTheParent(long seed) {
    for (int operationCount = 1; operationCount <= 6; operationCount++) {
      startCluster(seed);
      Revision parent = saveEdit(createUpdate(null, OTHER));
      storeOnThirdOnly(createUpdate(parent, MATCH));
      storeRule(createRule(BLOCKED), first, second);
      healNetwork();
      third.disk.setCacheMissRate(1);
      third.disk.crashAtOperation(operationCount, third::cutPower);

      applyRule(createRule(ENFORCED));
      scheduler.runUntil(() -> !third.isRunning());
      startNode(third);

      assertConvergesTo(parent);
      assertErased(MATCH);
    }
  }

  @SeededTest
  void restartResolvesPendingLeavesOfADecidedRule(long seed) {
    startCluster(seed);
    storeOnThirdOnly(createUpdate(null, MATCH));
    storeRule(createRule(BLOCKED), first, second);
    healNetwork();
    // The rule is synced, but the load of the pending document never returns.
    for (SimulatedNode node : cluster.nodes) {
      node.disk.setCacheMissRate(1);
      node.getProcess()
          .setOffloadInterceptor(
              (workClass, task) -> {
                if (workClass != WorkClass.QUERY) {
                  task.run();
                }
              });
    }
    EventLoop loop = Scenario.getCopy(first).worker().getLoop();
    RuleStore store = new RuleCoordinator(createCoordinator(first));
    loop.execute(
        WorkClass.QUERY,
        () -> store.applyRules(getShard(), List.of(), List.of(createRule(ENFORCED))));
    runForMillis(100);
    for (SimulatedCopy copy : cluster.getCopies()) {
      assertThat(hasRule(copy.node(), createRule(ENFORCED))).isTrue();
      assertThat(copy.store().getFlags(copy.store().findOrdinal(getKey())) & ShardStore.HAS_PENDING)
          .isNotZero();
    }

    cluster.nodes.forEach(SimulatedNode::crashProcess);
    cluster.nodes.forEach(this::startNode);

    assertConvergesTo();
  }

  @SeededTest
  void coversOfAllPagesPrecedeTheRuleInThePurgeLog(long seed) {
    startCluster(seed);
    suspendAntiEntropy();
    List<RuleTarget> targets =
        IntStream.range(0, 600)
            .mapToObj(index -> cluster.getDatabase().computeKey(("d" + index).getBytes(UTF_8)))
            .map(key -> new RuleTarget(RULE_ID, key, 0, 1))
            .toList();
    third.crashProcess();

    scheduler.await(
        callRuleStore(
            first, store -> store.applyRules(getShard(), targets, List.of(createRule(ENFORCED)))));

    List<PurgeRecord> records =
        scheduler.await(second.call(() -> Scenario.getPurgeLog(second).read(0, 1000)));
    assertThat(records).hasSize(601);
    assertThat(RuleCodec.decodeRecord(records.getLast().state())).isEqualTo(createRule(ENFORCED));
    assertThat(getStatus(enforceOnAllCopies())).isEqualTo(503);
    second.crashProcess();
    assertThat(
            getStatus(
                callRuleStore(
                    first,
                    store -> store.applyRules(getShard(), List.of(), List.of(createRelease())))))
        .isEqualTo(503);
  }

  @SeededTest
  void enforcementDropsAnUnsavedMatchThatNoPeerPulls(long seed) {
    startCluster(seed);
    storeOnThirdOnly(createUpdate(null, MATCH));
    applyRule(createRule(ENFORCED));
    network.holdMessagesUnless(
        (_, targetId, message) -> targetId != third.id || !isCall(message, SyncProtocol.PULL.id()));
    droppedMethodIds.remove(SyncProtocol.PULL.id());
    runForMillis(7000);
    assertThat(loadState(third).leaves()).hasSize(1);

    scheduler.await(enforceOnAllCopies());

    assertThat(loadState(third).leaves()).isEmpty();
  }

  @SeededTest
  void fullCopyDropsASupersededMatchAndFetchesItsSuccessorLater(long seed) {
    startCluster(seed);
    Revision match = saveEdit(createUpdate(null, MATCH));
    runForMillis(5000);
    third.disk.setCapacityBytes(third.disk.getUsedBytes() + (8 << 10));
    runForMillis(2000);
    Revision correction = saveEdit(createUpdate(match, OTHER.repeat(4000)));
    applyRule(createRule(ENFORCED));
    assertThat(loadState(third).leaves()).map(Leaf::revision).containsExactly(match);

    for (int attemptCount = 1; getStatus(enforceOnAllCopies()) != 200; attemptCount++) {
      assertThat(attemptCount).isLessThan(3);
      runForMillis(1000);
    }

    assertThat(loadState(third).leaves()).isEmpty();
    assertThat(scheduler.await(startRead(third)).leaves())
        .map(Leaf::revision)
        .containsExactly(correction);
    third.disk.setCapacityBytes(SimulatedFileSystem.UNLIMITED_CAPACITY_BYTES);
    assertConvergesTo(correction);
  }

  private void awaitEmptyPurgeLogs() {
    awaitEqualCopies();
    scheduler.runUntil(
        () ->
            cluster.getCopies().stream()
                .allMatch(copy -> copy.store().getPurgeLog().getRecordCount(0) == 0));
    runForMillis(5000);
  }

  private void assertEveryCopyEnforcesTheRule() {
    healNetwork();
    for (SimulatedCopy copy : cluster.getCopies()) {
      assertThat(hasRule(copy.node(), createRule(ENFORCED))).as("%s has the rule", copy).isTrue();
      assertForbidden(
          copy.node(), new Edit.Update("other".getBytes(UTF_8), null, createContent(MATCH)));
    }
  }
}
