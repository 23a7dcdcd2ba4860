package io.purgedb.simulator.scenario;

import static io.purgedb.model.RulePhase.ENFORCED;
import static io.purgedb.model.RulePhase.RELEASED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Edit;
import io.purgedb.model.Exemption;
import io.purgedb.model.Revision;
import io.purgedb.rule.RuleTarget;

/** Standing targets, releases and exemptions. */
class RuleReleaseTest extends CopyRuleTestBase {
  @SeededTest
  void targetOfAnOrderByIdsAcceptsNoWriteUntilTheRelease(long seed) {
    startCluster(seed);
    Revision purged = saveEdit(createUpdate(null, OTHER));
    saveEdit(createOrderByIds());

    assertForbidden(second, createUpdate(null, OTHER));
    assertForbidden(second, createUpdate(purged, OTHER));
    assertForbidden(second, createBranch(OTHER, purged));

    applyRule(createRelease());
    assertConvergesTo(saveEdit(createUpdate(null, OTHER)));
  }

  @SeededTest
  void copyThatMissedASavedReleaseForbidsNoWrite(long seed) {
    startCluster(seed);
    saveEdit(createUpdate(null, MATCH));
    applyRule(createRule(ENFORCED), new RuleTarget(RULE_ID, getKey(), 0, 1));
    suspendAntiEntropy();
    storeRule(createRule(RELEASED), first, second);

    assertThat(getStatus(sendEdit(third, createUpdate(null, MATCH)))).isEqualTo(200);
    assertThat(
            getStatus(
                sendEdit(
                    third, new Edit.Update("other".getBytes(UTF_8), null, createContent(MATCH)))))
        .isEqualTo(200);
  }

  @SeededTest
  void copyThatMissedTheCoversDoesNotStoreTheRelease(long seed) {
    startCluster(seed);
    saveEdit(createUpdate(null, MATCH));
    suspendAntiEntropy();
    network.isolate(third.id);
    applyRule(createRule(ENFORCED), new RuleTarget(RULE_ID, getKey(), 0, 1));
    network.heal();
    runForMillis(1000);

    applyRule(createRelease());

    assertThat(Scenario.getPurgeLog(third).getSequence()).isZero();
    assertConvergesTo();
    assertThat(cluster.nodes).allMatch(node -> hasRule(node, createRule(RELEASED)));
  }

  @SeededTest
  void releasedRuleDropsAMatchFromBeforeTheOrder(long seed) {
    startCluster(seed);
    storeOnThirdOnly(createUpdate(null, MATCH));
    applyRule(createRule(ENFORCED));
    applyRule(createRelease());

    assertConvergesTo();
  }

  @SeededTest
  void exemptionReachesACopyThatHoldsTheSameRevision(long seed) {
    startCluster(seed);
    Edit write = createUpdate(null, MATCH);
    storeOnThirdOnly(write);
    network.isolate(third.id);
    applyRule(createRule(ENFORCED));
    applyRule(createRelease());

    assertConvergesTo(saveEdit(write));

    assertThat(loadState(third).getWinner().exemptions())
        .containsExactly(new Exemption(RULE_ID, 0));
  }

  @SeededTest
  void onlyBranchesOfRevisionsFromAfterTheReleaseMayMatch(long seed) {
    startCluster(seed);
    Revision root = saveEdit(createUpdate(null, MATCH));
    Revision correction = saveEdit(createUpdate(root, OTHER));
    applyRule(createRule(ENFORCED));
    applyRule(createRelease());
    assertForbidden(first, createBranch(MATCH, root));

    Revision exempt = saveEdit(createUpdate(correction, MATCH));
    Revision child = saveEdit(createUpdate(exempt, OTHER));

    assertForbidden(first, createBranch(MATCH, root));
    assertConvergesTo(child, saveEdit(createBranch(MATCH, exempt, correction, root)));
  }
}
