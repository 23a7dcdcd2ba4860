package io.purgedb.system.check;

import io.purgedb.system.check.PromiseTest.Case;
import io.purgedb.system.history.NodeState.Condition;
import io.purgedb.system.history.RecordedExchange.Kind;
import java.util.List;

/** The cases of {@link PromiseTest} for whole trees, suppression and the true state of nodes. */
final class StateCases {
  static final List<Case> CASES =
      List.of(
          new Case(
              Promise.RESPONSES_FOLLOW_API,
              "order of _find",
              HistoryBuilder::addMatchInSecondDocument,
              history -> history.addPut("w2", "1-a", 503, null).addReversedFind(),
              HistoryBuilder::addReversedFind),
          new Case(
              Promise.SAVED_WRITE_IS_REFLECTED,
              "conflict after a purge on one copy",
              history ->
                  history
                      .addPut("w2", "1-a", 201, "2-b")
                      .addState(Condition.ALONE_UNTIL_KILLED, 1)
                      .addPurge("2-b", 503)
                      .addMatchingBranch(),
              history -> history.addRead("2-c", "w3"),
              HistoryBuilder::addMissingRead),
          new Case(
              Promise.PURGED_TREE_NEVER_RETURNS,
              "unsaved child",
              history -> history.addPut("w2", "1-a", 503, null),
              history -> history.addPurge("1-a", 503).addRead("2-b", "w2"),
              history -> history.addPurge("1-a", 201, "1-a").addRead("2-b", "w2")),
          new Case(
              Promise.ERASED_CONTENT_IS_SUPPRESSED,
              "branch of a superseded revision",
              history ->
                  history
                      .addPut("w2", "1-a", 201, "2-b")
                      .addSelectorOrder("w1")
                      .addReceipt("erased", 0),
              HistoryBuilder::addBranchThatOrderRefuses,
              history -> history.addMatchingBranch()),
          new Case(
              Promise.TWO_LOST_COPIES_REFUSE_SERVICE,
              "read",
              history -> history.addLostPair(0, 1, 2),
              history -> history.addStatus(Kind.READ, 503).addRead("1-a", "w1"),
              history -> history.addRead("1-a", "w1")),
          new Case(
              Promise.TWO_LOST_COPIES_REFUSE_SERVICE,
              "four members",
              _ -> {},
              history -> history.addLostPair(3, 1, 2).addRead("1-a", "w1"),
              history -> history.addLostPair(0, 1, 3).addRead("1-a", "w1")),
          new Case(
              Promise.FOREIGN_DIRECTORY_GIVES_NO_VERDICT,
              "read",
              history -> history.addState(Condition.FOREIGN_DIRECTORY, 1),
              history -> history.addStatus(Kind.READ, 503),
              history -> history.addRead("1-a", "w1")),
          new Case(
              Promise.STATUS_MATCHES_STATE,
              "unreachable node",
              history -> history.addState(Condition.UNREACHABLE, 1),
              history -> history.addClusterStatus(false).addClusterStatus(true),
              history -> history.addClusterStatus(true)),
          new Case(
              Promise.STATUS_MATCHES_STATE,
              "status omits an added node",
              _ -> {},
              history -> history.addStoppedFourthNode(true).addClusterStatus(true, 0, 1, 2),
              history -> history.addStoppedFourthNode(false).addClusterStatus(true, 0, 1, 2)),
          new Case(
              Promise.STATUS_MATCHES_STATE,
              "status lists a leaving node",
              history -> history.addStoppedFourthNode(true),
              history -> history.addClusterStatus(false, 0, 1, 2, 3),
              history -> history.addClusterStatus(true, 0, 1, 2, 3)),
          new Case(
              Promise.HEALTH_MATCHES_STATE,
              "old disk",
              history -> history.addState(Condition.UNRECOVERED, 1),
              history -> history.addStatus(Kind.HEALTH, 503).addStatus(Kind.HEALTH, 200),
              history -> history.addStatus(Kind.HEALTH, 200)),
          new Case(
              Promise.SAFE_TO_STOP_MATCHES_STATE,
              "second node",
              history -> history.addState(Condition.UNREACHABLE, 2),
              history -> history.addSafeToStop(0, true).addSafeToStop(1, false),
              history -> history.addSafeToStop(1, true)),
          new Case(
              Promise.RECEIPT_MATCHES_STATE,
              "unreachable node",
              history -> history.addState(Condition.UNREACHABLE, 2).addErasureOrder(),
              history -> history.addReceipt("saved").addReceipt("erased"),
              history -> history.addReceipt("erased")));

  private StateCases() {}
}
