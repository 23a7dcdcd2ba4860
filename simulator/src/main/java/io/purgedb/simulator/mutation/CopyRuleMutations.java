package io.purgedb.simulator.mutation;

import io.purgedb.simulator.mutation.RemovedRule.Patch;
import java.util.List;

/** Mutations of the erasure rules in one copy's merges, proposals, reads and files. */
final class CopyRuleMutations {
  private static final String ADMISSION = "rule/RuleAdmission";
  private static final String MERGE = "model/FilteredMerge";
  private static final String REPLICA = "replication/quorum/QuorumReplica";
  private static final String PROPOSAL_REPLICA = "replication/quorum/ProposalReplica";
  private static final String COPY_RULES = "replication/copy/CopyRules";
  private static final String WRITER = "replication/copy/CopyWriter";

  static final List<SourceMutation> MUTATIONS =
      List.of(
          new SourceMutation(
              "PROPOSER_TEST",
              "RuleProposalTest#forbiddenWritesReachNoCopy",
              new Patch(
                  "replication/quorum/EditAdmission",
                  "Forbidden _ -> readQuorum(null);",
                  "Forbidden _ -> propose(document, admitted);")),
          new SourceMutation(
              "PEER_STORE_TEST",
              "RuleProposalTest#proposerWithoutTheRuleFindsNoPeer",
              new Patch(
                  PROPOSAL_REPLICA,
                  "&& copy.rules.permitsProposal(document, mutation, request.ruleDigest())",
                  "")),
          new SourceMutation(
              "PROPOSER_STORE_TEST",
              "RuleProposalTest#proposerDoesNotStoreAMatchAfterTheRuleArrived",
              new Patch("replication/quorum/Proposal", "!isStillPermitted()", "false")),
          new SourceMutation(
              "BLOCKED_EDITS",
              "RuleProposalTest#blockedRuleRefusesOnlyTheEditsOfMatches",
              new Patch(ADMISSION, "rules.hasBlockedRule()", "false")),
          new SourceMutation(
              "ID_ORDER_COMPARISON",
              "RuleProposalTest#delayedOrderByIdsRemovesADocumentThatWasCreatedAgain",
              new Patch(PROPOSAL_REPLICA, "if (digest != request.expectedDigest()", "if (false"),
              new Patch(
                  PROPOSAL_REPLICA,
                  "document.computeDigest() == request.expectedDigest()",
                  "(mutation instanceof Mutation.AddCovers || document.computeDigest() == request.expectedDigest())")),
          new SourceMutation(
              "PROPOSAL_AFTER_ERASED_SELECTOR",
              "RuleProposalTest#proposalThatOutlastsAPlainSelectorIsRefused",
              new Patch(COPY_RULES, "ruleSet.hasErasedSelector()", "false")),
          new SourceMutation(
              "REPAIR_RULE_DIGEST",
              "RuleProposalTest#repairThatOutlastsAPlainSelectorIsRefused",
              new Patch(REPLICA, "request.ruleDigest() != rules.getRuleDigest()", "false")),
          new SourceMutation(
              "PENDING_LEAVES",
              "PendingLeafTest#unsavedMatchIsNeverReturnedAndItsParentRemains",
              new Patch("rule/RuleSet", "Action.MAKE_PENDING", "Action.KEEP")),
          new SourceMutation(
              "TEST_BEFORE_ANCESTOR_REMOVAL",
              "PendingLeafTest#unsavedMatchIsNeverReturnedAndItsParentRemains",
              new Patch(MERGE, "filterState(own,", "filterState(own.merge(incoming),"),
              new Patch(MERGE, "filterState(incoming,", "filterState(own.merge(incoming),")),
          new SourceMutation(
              "PENDING_SUPERSEDES_NO_PENDING",
              "PendingLeafTest#savedMatchOfACancelledRuleSurvivesItsDroppedChild",
              new Patch(
                  MERGE,
                  "leaves.addAll(merged.leaves());",
                  "leaves.removeIf(leaf -> leaves.stream().anyMatch(other -> other != leaf && other.contains(leaf.revision()))); leaves.addAll(merged.leaves());")),
          new SourceMutation(
              "NO_LEAF_SUPERSEDES_PENDING",
              "PendingLeafTest#unsavedCorrectionOfATargetIsNeverReturned",
              new Patch(
                  MERGE,
                  "leaves.addAll(merged.leaves());",
                  "leaves.removeIf(leaf -> merged.findDescendant(leaf.revision()) != null); leaves.addAll(merged.leaves());")),
          new SourceMutation(
              "READ_OF_PENDING_LEAF",
              "PendingLeafTest#unsavedMatchIsNeverReturnedAndItsParentRemains",
              new Patch(REPLICA, "copy.rules.hasPendingLeaf(key)", "false")),
          new SourceMutation(
              "REPAIR_OF_PENDING_LEAF",
              "PendingLeafTest#repairDoesNotSaveAMatchThatItMakesPending",
              new Patch(REPLICA, "checkNotPending(copy, incoming.key());", "")),
          new SourceMutation(
              "READ_RULE_DIGEST",
              "PendingLeafTest#responsesFromBeforeAndAfterADropFormNoQuorum",
              new Patch(
                  "replication/quorum/QuorumProtocol", "ruleDigest == other.ruleDigest", "true")),
          new SourceMutation(
              "REPAIR_SOURCE_TEST",
              "PendingLeafTest#repairDropsAStoredMatchWithoutAntiEntropy",
              new Patch(REPLICA, "copy.rules.getRuleSet().removeViolations(document)", "document")),
          new SourceMutation(
              "STEM_VERSION_AFTER_DROP",
              "PendingLeafTest#parentBelowTheStemVersionSurvivesItsDroppedChild",
              new Patch(MERGE, "dropped.getAncestorCount() > 0", "false")),
          new SourceMutation(
              "STEM_VERSION_OF_PENDING_LEAF",
              "PendingLeafTest#parentBelowTheStemVersionSurvivesItsDroppedChild",
              new Patch(MERGE, "leaf.version() <= other.stemVersion()", "false")),
          new SourceMutation(
              "ERASURE_OF_DROPPED_LEAF",
              "PendingLeafTest#unsavedMatchIsNeverReturnedAndItsParentRemains",
              new Patch(WRITER, "isOnlyDrop || ", "")),
          new SourceMutation(
              "HIDDEN_ID_OF_DROPPED_LEAF",
              "PendingLeafTest#dropAddsNoPurgedIdToTheLog",
              new Patch(WRITER, "isOnlyDrop ? DROPPED_LEAF_ID : idInRecord", "idInRecord")),
          new SourceMutation(
              "REINDEXING_OF_ABSENT_KEY",
              "PendingLeafTest#dropErasesTheTermsAndChunksOfAnOnlyLeaf",
              new Patch("index/feed/BatchReader", "copy.scanTable(", "copy.scanChanges(")),
          new SourceMutation(
              "STANDING_TARGET",
              "RuleReleaseTest#targetOfAnOrderByIdsAcceptsNoWriteUntilTheRelease",
              new Patch(ADMISSION, "phase != RulePhase.RELEASED", "false")),
          new SourceMutation(
              "REFUSAL_ON_QUORUM",
              "RuleReleaseTest#copyThatMissedASavedReleaseForbidsNoWrite",
              new Patch("replication/quorum/EditAdmission", "!isCurrent", "false")),
          new SourceMutation(
              "RELEASE_AFTER_COVERS",
              "RuleReleaseTest#copyThatMissedTheCoversDoesNotStoreTheRelease",
              new Patch("replication/rule/RuleReplica", "return hasEarlierPhases", "return true")),
          new SourceMutation(
              "RELEASED_RULE_DROPS",
              "RuleReleaseTest#releasedRuleDropsAMatchFromBeforeTheOrder",
              new Patch(
                  "rule/RuleSet",
                  "hasHashedSelector(id) &&",
                  "hasHashedSelector(id) && findPhase(id) != RulePhase.RELEASED &&")),
          new SourceMutation(
              "EXEMPTIONS_IN_DIGEST",
              "RuleReleaseTest#exemptionReachesACopyThatHoldsTheSameRevision",
              new Patch(
                  "model/Leaf",
                  "Exemption exemption : exemptions",
                  "Exemption exemption : List.<Exemption>of()")),
          new SourceMutation(
              "NO_EXEMPTION_FOR_BRANCH",
              "RuleReleaseTest#onlyBranchesOfRevisionsFromAfterTheReleaseMayMatch",
              new Patch(ADMISSION, "parent != null || document.leaves().isEmpty()", "true")),
          new SourceMutation(
              "EXEMPTION_GENERATION",
              "RuleReleaseTest#onlyBranchesOfRevisionsFromAfterTheReleaseMayMatch",
              new Patch(ADMISSION, "isInherited(exemption, junctionGeneration, write)", "true")),
          new SourceMutation(
              "RULES_LOADED_BEFORE_SERVICE",
              "RuleStorageTest#restartedCopiesAcceptNoWriteBeforeTheirRulesAreLoaded",
              new Patch(COPY_RULES, "return isLoaded;", "return true;")),
          new SourceMutation(
              "PENDING_LEAVES_AFTER_RESTART",
              "RuleStorageTest#restartResolvesPendingLeavesOfADecidedRule",
              new Patch(COPY_RULES, "hasOutdatedPendingLeaf = !pendingKeys.isEmpty();", "")));

  private CopyRuleMutations() {}
}
