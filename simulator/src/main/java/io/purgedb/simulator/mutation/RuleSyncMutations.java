package io.purgedb.simulator.mutation;

import io.purgedb.simulator.mutation.RemovedRule.Patch;
import java.util.List;

/** The mutations of Prepare, and of anti-entropy, recovery and queries under erasure rules. */
final class RuleSyncMutations {
  private static final String PREPARER = "coordinator/rule/ShardRulePreparer";
  private static final String REFETCHES = "replication/copy/Refetches";
  private static final String SYNC_SOURCE = "replication/sync/SyncSource";
  private static final String SYNC_TARGET = "replication/sync/SyncTarget";
  private static final String ID_COMPARISON = "getIdDigest() == request.ruleIdDigest()";

  static final List<SourceMutation> MUTATIONS =
      List.of(
          new SourceMutation(
              "NO_REFETCH",
              "RuleSyncTest#copyRefetchesTheParentOfADroppedLeafAfterARestart",
              new Patch(REFETCHES, "copy.role.getPulledLinks()", "List.<PeerLink>of()")),
          new SourceMutation(
              "VOLATILE_REFETCH",
              "RuleSyncTest#copyRefetchesTheParentOfADroppedLeafAfterARestart",
              new Patch(REFETCHES, "saved != null", "false")),
          new SourceMutation(
              "REFETCH_IGNORES_OVERFLOW",
              "RuleSyncTest#copyRefetchesMoreParentsThanItCanList",
              new Patch(REFETCHES, "link.updateCursor = 0;", "")),
          new SourceMutation(
              "NO_SOURCE_TEST",
              "RuleSyncTest#queryDoesNotReturnALeafThatItsConfirmationDrops",
              new Patch(SYNC_SOURCE, "copy.rules.getRuleSet().hasSelector()", "false")),
          new SourceMutation(
              "FETCH_IGNORES_TARGET_RULE",
              "RuleSyncTest#cursorDoesNotPassAMatchWhileItsSourceLacksTheRule",
              new Patch(SYNC_SOURCE, ID_COMPARISON, ID_COMPARISON + " || !hasRules(copy)")),
          new SourceMutation(
              "FETCH_IGNORES_SOURCE_RULE",
              "RuleSyncTest#sourceSendsNoDocumentToACopyThatLacksItsRule",
              new Patch(
                  SYNC_SOURCE, ID_COMPARISON, ID_COMPARISON + " || request.ruleIdDigest() == 0")),
          new SourceMutation(
              "CURSOR_IGNORES_NEW_RULE",
              "RuleSyncTest#cursorDoesNotPassAMatchThatWasFetchedBeforeTheRule",
              new Patch(
                  "replication/sync/DocumentPuller", "== ruleIdDigest", "== ruleIdDigest || true")),
          new SourceMutation(
              "RESEED_WITHOUT_RULES",
              "RuleSyncTest#reseedTransfersTheRulesOfATruncatedPurgeLog",
              new Patch(SYNC_TARGET, "page.hasRules()", "false")),
          new SourceMutation(
              "RECOVERY_WITHOUT_RULES_FIRST",
              "RuleSyncTest#emptyDiskTakesNoMatchFromTheThirdCopyBeforeItHasTheRule",
              new Patch("replication/sync/RecoveryPhases", ".allMatch(", ".anyMatch(")),
          new SourceMutation(
              "RECOVERY_ONLY_PULLS",
              "RuleSyncTest#remountedDirectoryFormsNoQuorumForAMatchThatTheThirdCopyHoldsToo",
              new Patch(
                  "replication/sync/LeafRecheck",
                  "copy.rules.getRuleSet().hasSelector()",
                  "false")),
          new SourceMutation(
              "RECOVERING_PEER_CONFIRMS",
              "RuleSyncTest#preCopiedMatchIsNotConfirmedByTheTargetOfAMove",
              new Patch("replication/copy/PeerLink", "position.isRecovering()", "false")),
          new SourceMutation(
              "QUERY_IGNORES_DROP",
              "RuleSyncTest#queryDoesNotReturnALeafThatItsConfirmationDrops",
              new Patch("shard/ShardResponder", "check.hasFilteredChange()", "false")),
          new SourceMutation(
              "QUERY_IGNORES_RULE_DIGEST",
              "RuleSyncTest#roundFromBeforeTheDecisionPassesNoBarrier",
              new Patch("replication/copy/RoundHistory", "startRuleDigest == ruleDigest", "true")),
          new SourceMutation(
              "QUERY_IGNORES_PENDING_LEAF",
              "RuleSyncTest#pendingLeafStopsOnlyTheQueriesThatCanReachIt",
              new Patch("shard/ShardResponder", "check.hasPendingLeaf(shard, isRead)", "false")),
          new SourceMutation(
              "NO_PULL_BEFORE_REPORT",
              "RulePrepareTest#prepareFindsAMatchThatWasSavedWithoutTheScannedCopy",
              new Patch(PREPARER, "List.of(), peerIndex)", "List.of(), PrepareReplica.NO_PEER)")),
          new SourceMutation(
              "NO_PULL_AFTER_REPORT",
              "RulePrepareTest#prepareGivesThePeerAWriteThatWasSavedWithoutIt",
              new Patch(PREPARER, "runPeerStep(List.of(), copyIndex)", "completedFuture(null)")),
          new SourceMutation(
              "PREPARE_IGNORES_REFETCH",
              "RulePrepareTest#prepareFindsAMatchThatTheViolationOfAnEarlierRuleSuperseded",
              new Patch(PREPARER, "last.hasRefetchSince(pulled)", "false"),
              // The round that selects the peer also causes this drop, before the listing.
              new Patch(
                  PREPARER,
                  "runStep(index, List.of(), copyIndex)",
                  "runStep(index, List.of(), -1)")),
          new SourceMutation(
              "PREPARE_IGNORES_RECOVERY",
              "RulePrepareTest#prepareFailsIfThePeerLosesItsDiskAfterItStoredTheRule",
              new Patch(PREPARER, "checkContinuity(index, state);", "")));

  private RuleSyncMutations() {}
}
