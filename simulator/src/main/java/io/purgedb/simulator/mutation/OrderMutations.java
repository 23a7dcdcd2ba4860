package io.purgedb.simulator.mutation;

import io.purgedb.simulator.mutation.RemovedRule.Patch;
import java.util.List;

/** Removes the safety rules of the steps that an erasure order runs. */
final class OrderMutations {
  static final List<SourceMutation> MUTATIONS =
      List.of(
          new SourceMutation(
              "ENFORCE_WITHOUT_PREPARE",
              "OrderProtocolTest#matchThatIsSavedAfterTheScanIsACountedTarget",
              new Patch(
                  "erasure/DatabaseScan",
                  "scan.prepareRules(selectRuleIds.apply(scan))",
                  "completedFuture(scan.getResult())")),
          new SourceMutation(
              "CONCURRENT_BATCHES",
              "OrderProtocolTest#secondOwnerDecidesTheOpenBatchBeforeItPreparesAnother",
              new Patch(
                  "erasure/BatchService",
                  "records.computeDatabaseInstance()",
                  "worker.rpc().getLocalNodeId()")),
          new SourceMutation(
              "DECISION_OVERWRITTEN",
              "OrderProtocolTest#formerOwnerCannotCancelAnEnforcedOrder",
              new Patch(
                  "coordinator/job/PaxosJobStore",
                  "!token.equals(Optional.of(fencingToken))",
                  "false")),
          new SourceMutation(
              "PURGE_CURRENT_EPOCH",
              "OrderProtocolTest#delayedApplyRetainsDocumentsThatWereCreatedAfterTheRelease",
              new Patch(
                  "replication/rule/RuleReplica",
                  "target -> mergeCover(copy, target)",
                  "target -> copy.store.load(target.key(), false).thenCompose(stored -> mergeCover(copy, new RuleTarget(target.ruleId(), target.key(), stored.covers().getRootEpoch(), target.generation())))")),
          new SourceMutation(
              "SAVED_ON_ONE_COPY",
              "OrderProtocolTest#orderIsNotSavedWhileOnlyOneCopyHasItsDecision",
              new Patch("replication/rule/RuleClient", "vote.completesQuorum(votes)", "true")),
          new SourceMutation(
              "ID_ORDER_NAMES_NO_RULE",
              "OrderProtocolTest#orderByIdsRefusesItsIdsUntilItIsReleased",
              new Patch("erasure/Target", "key, orderId)", "key, null)")),
          new SourceMutation(
              "REMOVED_VALUE_ERASES_HISTORY",
              "FieldIndexTest#orderErasesEveryKindOfMatchWithoutALogRewrite",
              new Patch(
                  "replication/copy/CopyWriter",
                  "recordId, requiresErasure || erasesHistory",
                  "recordId, requiresErasure")),
          new SourceMutation(
              "REMOVED_VALUE_SELECTS_SEGMENTS",
              "FieldIndexTest#orderErasesACorrectedMatchFromTheIndexes",
              new Patch(
                  "replication/copy/FieldHistory", "addEntry(term.computeKey()", "addEntry(1")),
          new SourceMutation(
              "CANDIDATE_HISTORY_ERASED",
              "FieldIndexTest#orderErasesAMatchThatWasSupersededInAnotherField",
              new Patch(
                  "replication/copy/CopyRules",
                  "FieldHistory.RECORD_ID, true",
                  "FieldHistory.RECORD_ID, false")),
          new SourceMutation(
              "SELECTOR_ERASED_BEFORE_ENFORCEMENT",
              "LateWriteTest#leavesOnlyOrderDropsAnUnsavedMatchAndErasesItsSelector",
              new Patch("erasure/RuleEnforcer", "failure == null && isComplete", "true")));

  private OrderMutations() {}
}
