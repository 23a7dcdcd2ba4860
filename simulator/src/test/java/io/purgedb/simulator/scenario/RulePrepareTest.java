package io.purgedb.simulator.scenario;

import static io.purgedb.replication.copy.SyncProtocol.FETCH;
import static io.purgedb.simulator.scenario.RuleSyncFixture.MATCH;
import static io.purgedb.simulator.scenario.RuleSyncFixture.OTHER;
import static io.purgedb.simulator.scenario.RuleSyncFixture.listIds;
import static io.purgedb.simulator.scenario.RuleSyncFixture.rejectCalls;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.rule.RulePreparer;
import io.purgedb.coordinator.rule.RulePreparer.Candidate;
import io.purgedb.coordinator.rule.RulePreparer.Result;
import io.purgedb.coordinator.rule.RulePreparer.Scan;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.replication.sync.PrepareReplica;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.shard.RuleScanProtocol;
import io.purgedb.simulator.cluster.Messages;
import io.purgedb.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Scan and Prepare on one shard. */
class RulePrepareTest {
  private static final Duration FETCH_DELAY = Duration.ofSeconds(1);

  @SeededTest
  void scanTestsEveryLeafButNoDesignOrLocalDocument(long seed) {
    RuleSyncFixture fixture = new RuleSyncFixture(seed);
    for (String id : List.of("live", "conflict", "_design/app", "_local/state")) {
      fixture.saveWrite(fixture.second, id, null, MATCH);
    }
    fixture.saveWrite(fixture.second, "conflict", null, OTHER);
    fixture.saveWrite(fixture.second, "other", null, OTHER);
    fixture.saveEdit(
        fixture.second,
        new Edit.Update(
            "deleted".getBytes(UTF_8),
            fixture.saveWrite(fixture.second, "deleted", null, OTHER),
            new Content(true, MATCH.getBytes(UTF_8), new byte[0])));

    Scan scan = fixture.scanShard(fixture.createRule(MATCH), 10);

    assertThat(listIds(scan.getResult())).containsExactlyInAnyOrder("live", "conflict", "deleted");
    assertThat(fixture.cluster.getCopies())
        .allMatch(copy -> copy.getRules().getRuleSet().listRules().isEmpty());
  }

  @Test
  void pagesCountEachMatchOnceAndPrepareRechecksAllOfThem() {
    RuleSyncFixture fixture = new RuleSyncFixture(1);
    Revision corrected = fixture.saveWrite(fixture.second, "corrected", null, MATCH);
    for (int index = 0; index < 4200; index++) {
      fixture.saveWrite(fixture.second, "visit" + index, null, index % 2 == 0 ? MATCH : OTHER);
    }
    Rule rule = fixture.createRule(MATCH);
    List<Candidate> candidates = List.of(new Candidate(rule, 5));

    Result dryRun =
        fixture.scheduler.await(
            fixture.second.call(
                () -> fixture.createPreparer().countMatches(fixture.shard, candidates)));
    Scan scan = fixture.scanShard(rule, 3000);
    fixture.saveWrite(fixture.second, "corrected", corrected, OTHER);
    fixture.saveWrite(fixture.second, "added", null, MATCH);
    Result prepared = fixture.scheduler.await(fixture.startPrepare(scan, rule));

    assertThat(dryRun.matchCounts()).containsEntry(rule.id(), 2101L);
    assertThat(dryRun.matches()).hasSize(6);
    assertThat(listIds(scan.getResult())).hasSize(2101).contains("corrected");
    assertThat(listIds(prepared)).hasSize(2101).contains("added").doesNotContain("corrected");
  }

  @SeededTest
  void truncatedResultStaysAboveItsLimitAfterCorrections(long seed) {
    RuleSyncFixture fixture = new RuleSyncFixture(seed);
    Revision corrected = fixture.saveWrite(fixture.first, "corrected", null, MATCH);
    fixture.saveWrite(fixture.first, "listed", null, MATCH);
    fixture.saveWrite(fixture.first, "omitted", null, MATCH);
    Rule rule = fixture.createRule(MATCH);
    Scan scan = fixture.scanShard(rule, 1);
    fixture.saveWrite(fixture.first, "corrected", corrected, OTHER);

    Result result = fixture.scheduler.await(fixture.startPrepare(scan, rule));

    assertThat(result.matchCounts().get(rule.id())).isGreaterThan(1);
  }

  @SeededTest
  void pathThatCrossesAnArrayFailsOnlyItsOwnCandidates(long seed) {
    RuleSyncFixture fixture = new RuleSyncFixture(seed);
    fixture.saveWrite(fixture.second, "array", null, "{\"subjects\":[{\"id\":\"p1\"}]}");
    fixture.saveWrite(fixture.second, "match", null, MATCH);
    String selector = "{\"subjects.id\":\"p1\"}";
    Rule hashed = fixture.createRule(selector);
    Rule plain =
        new Rule(
            new RuleId(2, 1), RulePhase.BLOCKED, new RuleSelector.Plain(selector.getBytes(UTF_8)));
    List<Candidate> candidates =
        Stream.of(hashed, plain, fixture.createRule(MATCH))
            .map(rule -> new Candidate(rule, 10))
            .toList();

    Result result =
        fixture
            .scheduler
            .await(
                fixture.second.call(
                    () -> fixture.createPreparer().scanShard(fixture.shard, candidates)))
            .getResult();

    assertThat(listIds(result)).containsExactly("match");
    assertThat(result.failures()).containsOnlyKeys(hashed.id(), plain.id());
    assertThat(result.failures().values())
        .allMatch(failure -> failure.getError().equals(RulePreparer.ARRAY_PATH_ERROR));
  }

  @SeededTest
  void prepareFindsAMatchThatWasSavedWithoutTheScannedCopy(long seed) {
    RuleSyncFixture fixture = new RuleSyncFixture(seed);

    Result result = prepareAfterWriteWithout(fixture, fixture.first, MATCH);

    assertThat(listIds(result)).containsExactly("late");
  }

  /** The third copy may drop a descendant of that write, and then forms a quorum with the peer. */
  @SeededTest
  void prepareGivesThePeerAWriteThatWasSavedWithoutIt(long seed) {
    RuleSyncFixture fixture = new RuleSyncFixture(seed);

    prepareAfterWriteWithout(fixture, fixture.second, OTHER);

    assertThat(fixture.listStoredRevisions(fixture.second, "late")).hasSize(1);
  }

  /** Saves a write just before the first two copies store the rule. */
  private static Result prepareAfterWriteWithout(
      RuleSyncFixture fixture, SimulatedNode omitted, String body) {
    Rule rule = fixture.createRule(MATCH);
    Scan scan = fixture.scanShard(rule, 10);
    fixture.network.setFilter(
        (_, targetId, message) ->
            targetId == fixture.third.id
                ? Messages.getMethodId(message) != PrepareReplica.RUN_STEP.id()
                : targetId != omitted.id || !Messages.isProposal(message));
    fixture.network.holdMessagesUnless(rejectCalls(RuleScanProtocol.SCAN.method(), null, null));
    fixture.network.delayMessagesUnless(rejectCalls(FETCH, omitted, null), FETCH_DELAY);
    CompletableFuture<Result> result = fixture.startPrepare(scan, rule);
    fixture.scheduler.runUntil(fixture.network::hasHeldMessages);
    fixture.saveWrite(fixture.third, "late", null, body);
    assertThat(fixture.listStoredRevisions(omitted, "late")).isEmpty();
    fixture.network.releaseHeldMessages();
    return fixture.scheduler.await(result);
  }

  @SeededTest
  void prepareFindsAMatchThatTheViolationOfAnEarlierRuleSuperseded(long seed) {
    RuleSyncFixture fixture = new RuleSyncFixture(seed);
    fixture.storeUnsavedMatch(fixture.first, "visit");
    assertThat(fixture.saveOrder()).isEmpty();
    fixture.network.setFilter(rejectCalls(FETCH, null, fixture.first));
    fixture.network.heal();
    fixture.runForSeconds(10);
    Rule rule = fixture.createRule(OTHER);
    Scan scan = fixture.scanShard(rule, 10);
    assertThat(scan.getResult().matches()).isEmpty();

    CompletableFuture<Result> result = fixture.startPrepare(scan, rule);
    fixture.runForSeconds(1);
    fixture.stopFaults();

    assertThat(listIds(fixture.scheduler.await(result))).containsExactly("visit");
  }

  @SeededTest
  void prepareFailsIfThePeerLosesItsDiskAfterItStoredTheRule(long seed) {
    RuleSyncFixture fixture = new RuleSyncFixture(seed);
    Rule rule = fixture.createRule(MATCH);
    Scan scan = fixture.scanShard(rule, 10);
    fixture.network.setFilter(rejectCalls(SyncProtocol.PULL, fixture.second, fixture.first));
    CompletableFuture<Result> result = fixture.startPrepare(scan, rule);
    fixture.scheduler.runUntil(
        () -> Scenario.getCopy(fixture.third).getRules().getRuleSet().hasBlockedRule());
    fixture.network.holdMessagesUnless(rejectCalls(RuleScanProtocol.SCAN.method(), null, null));
    fixture.scheduler.runUntil(fixture.network::hasHeldMessages);
    fixture.third.eraseDisk();
    fixture.third.start();
    fixture.scheduler.runUntil(fixture.third::hasRecovered);

    fixture.stopFaults();
    fixture.scheduler.runUntil(result::isDone);

    assertThat(result).isCompletedExceptionally();
    assertThat(result.exceptionNow()).hasMessageContaining("recovered or moved during Prepare");
  }
}
