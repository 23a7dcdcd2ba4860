package io.purgedb.simulator.mutation;

import io.purgedb.simulator.mutation.RemovedRule.Patch;
import java.util.List;

/** Removes the safety rules of legal holds. */
final class HoldMutations {
  static final List<SourceMutation> MUTATIONS =
      List.of(
          new SourceMutation(
              "EDIT_IGNORES_HOLD_VERSION",
              "LegalHoldTest#copiesThatLackAHoldAdmitNoPurge",
              new Patch("replication/quorum/EditAdmission", "request.holdVersion()", "0")),
          new SourceMutation(
              "PEER_IGNORES_HOLD",
              "LegalHoldTest#peersRefuseAPurgeThatStartedBeforeTheHold",
              new Patch(
                  "replication/copy/CopyRules",
                  "copy.holds.forbidsMutation(document, mutation)",
                  "false")),
          new SourceMutation(
              "ORDER_IGNORES_HOLD_VERSION",
              "LegalHoldTest#orderDefersTheMatchesOfCopiesThatLackAHold",
              new Patch(
                  "erasure/BatchPreparer", "match.deferIfPossiblyHeld(holdVersion)", "match")),
          new SourceMutation(
              "RULE_DROPS_DEFERRED_TARGET",
              "LegalHoldTest#restoreIntoANewClusterKeepsTheHoldsAndTheRetainedTargets",
              new Patch("rule/RuleSet", "getDeferredTargets(id).containsIdHash(idHash)", "false")));

  private HoldMutations() {}
}
