package io.purgedb.simulator.scenario;

import static io.purgedb.model.RulePhase.BLOCKED;
import static io.purgedb.model.RulePhase.CANCELLED;
import static io.purgedb.model.RulePhase.ENFORCED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Revision;
import io.purgedb.model.RulePhase;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The test of a proposal against the rules of its proposer and of each copy that stores it. */
class RuleProposalTest extends CopyRuleTestBase {
  @SeededTest
  void forbiddenWritesReachNoCopy(long seed) {
    startCluster(seed);
    Revision root = saveEdit(createUpdate(null, OTHER));
    suspendAntiEntropy();
    storeRule(createRule(ENFORCED), first, second);

    assertForbidden(first, createUpdate(root, MATCH));
    assertForbidden(first, createBranch(MATCH, root));
    assertForbidden(first, createBranch(MATCH));
    assertForbidden(
        first, new Edit.Update(ID, root, new Content(true, encodeSelector(MATCH), new byte[0])));

    assertThat(cluster.nodes).noneMatch(node -> node.disk.containsText(MATCH));
    assertConvergesTo(saveEdit(new Edit.Update(ID, root, Content.TOMBSTONE)));
  }

  @SeededTest
  void proposerWithoutTheRuleFindsNoPeer(long seed) {
    startCluster(seed);
    suspendAntiEntropy();
    storeRule(createRule(ENFORCED), first, second);

    assertThat(getStatus(sendEdit(third, createUpdate(null, MATCH)))).isIn(403, 503);

    assertThat(cluster.nodes).noneMatch(node -> node.disk.containsText(MATCH));
  }

  @SeededTest
  void proposerDoesNotStoreAMatchAfterTheRuleArrived(long seed) {
    startCluster(seed);
    suspendAntiEntropy();
    network.holdMessagesUnless((_, _, message) -> !isCall(message, PROPOSE_METHOD_ID));
    CompletableFuture<EditResult> write = sendEdit(first, createUpdate(null, MATCH));
    scheduler.runUntil(network::hasHeldMessages);

    storeRule(createRule(BLOCKED), first, second);
    network.releaseHeldMessages();
    scheduler.runUntil(() -> third.disk.containsText(MATCH));
    runForMillis(100);
    applyRule(createRule(ENFORCED));

    assertThat(getStatus(write)).as("the status of a write that one copy stored").isEqualTo(503);
    assertConvergesTo();
  }

  @SeededTest
  void blockedRuleRefusesOnlyTheEditsOfMatches(long seed) {
    startCluster(seed);
    Revision match = saveEdit(createUpdate(null, MATCH));
    applyRule(createRule(BLOCKED));
    byte[] otherId = "other".getBytes(UTF_8);

    assertThat(
            List.of(
                createUpdate(match, OTHER),
                createBranch(OTHER),
                new Edit.Purge(ID, List.of(match)),
                new Edit.Update(otherId, null, createContent(MATCH))))
        .map(edit -> getStatus(sendEdit(first, edit)))
        .containsOnly(503);

    saveEdit(new Edit.Update(otherId, null, createContent(OTHER)));
    assertConvergesTo(match);
  }

  @SeededTest
  void blockedWriteWaitsForTheDecision(long seed) {
    startCluster(seed);
    RulePhase decision = seed % 2 == 0 ? ENFORCED : CANCELLED;
    applyRule(createRule(BLOCKED));

    CompletableFuture<EditResult> write = sendEdit(first, createUpdate(null, MATCH));
    runForMillis(800);
    assertThat(write).isNotDone();
    applyRule(createRule(decision));

    assertThat(getStatus(write)).isEqualTo(decision == ENFORCED ? 403 : 200);
  }

  @SeededTest
  void delayedOrderByIdsRemovesADocumentThatWasCreatedAgain(long seed) {
    startCluster(seed);
    saveEdit(createUpdate(null, OTHER));
    network.holdMessagesUnless(
        (sourceId, _, message) -> sourceId != first.id || !isCall(message, PROPOSE_METHOD_ID));
    CompletableFuture<EditResult> order = sendEdit(first, createOrderByIds());
    scheduler.runUntil(network::hasHeldMessages);
    scheduler.await(sendEdit(second, new Edit.PurgeAll(ID)));
    scheduler.await(sendEdit(second, createUpdate(null, OTHER)));

    network.releaseHeldMessages();

    assertThat(getStatus(order)).isEqualTo(200);
    assertConvergesTo();
  }

  @SeededTest
  void proposalThatOutlastsAPlainSelectorIsRefused(long seed) {
    startCluster(seed);
    network.holdMessagesUnless((_, _, message) -> !isCall(message, PROPOSE_METHOD_ID));
    assertThat(getStatus(sendEdit(first, createUpdate(null, MATCH)))).isEqualTo(503);
    runForMillis(5000);

    runPlainRule();

    assertConvergesTo();
    assertConvergesTo(saveEdit(createUpdate(null, MATCH)));
  }

  @SeededTest
  void repairThatOutlastsAPlainSelectorIsRefused(long seed) {
    startCluster(seed);
    storeOnThirdOnly(createUpdate(null, MATCH));
    network.isolate(second.id);
    network.holdMessagesUnless((_, _, message) -> !isCall(message, MERGE_METHOD_ID));
    assertThat(getStatus(startRead(third))).isEqualTo(503);
    assertThat(network.hasHeldMessages()).isTrue();
    network.heal();
    runForMillis(1000);

    runPlainRule();

    assertConvergesTo();
  }

  /** Runs the steps of a {@code leaves_only} order that has no target. */
  private void runPlainRule() {
    applyRule(new Rule(RULE_ID, ENFORCED, new RuleSelector.Plain(encodeSelector(MATCH))));
    droppedMethodIds.clear();
    runForMillis(7000);
    scheduler.await(enforceOnAllCopies());
    applyRule(new Rule(RULE_ID, ENFORCED, new RuleSelector.Erased()));
    assertErased(MATCH);
  }
}
