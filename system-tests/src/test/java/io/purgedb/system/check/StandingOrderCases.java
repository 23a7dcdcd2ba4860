package io.purgedb.system.check;

import static io.purgedb.system.check.HistoryBuilder.ORDER_REASON;
import static io.purgedb.system.check.Promise.ERASED_BODY_IS_IN_NO_FILE;
import static io.purgedb.system.check.Promise.ERASED_CONTENT_IS_SUPPRESSED;
import static io.purgedb.system.check.Promise.ERASED_MATCH_NEVER_RETURNS;
import static io.purgedb.system.check.Promise.ERASURE_ORDER_COMPLETES;
import static io.purgedb.system.check.Promise.FORBIDDEN_WRITE_HAS_CAUSE;
import static io.purgedb.system.check.Promise.ORDER_COUNTS_ITS_TARGETS;
import static io.purgedb.system.check.Promise.RECEIPT_MATCHES_RELEASE;
import static io.purgedb.system.check.Promise.RELEASED_ORDER_ADMITS_WRITES;
import static io.purgedb.system.check.Promise.SAVED_WRITE_IS_REFLECTED;
import static io.purgedb.system.check.Promise.STANDING_ORDER_REFUSES_WRITES;
import static io.purgedb.system.check.PromiseTest.UPDATE;

import io.purgedb.system.check.PromiseTest.Case;
import io.purgedb.system.history.RecordedExchange.Kind;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The cases of {@link PromiseTest} for standing orders, releases, targets and failed orders. */
final class StandingOrderCases {
  private static final Consumer<HistoryBuilder> ID_ORDER =
      history -> history.addErasureOrder().addReceipt("erased");

  /** The selected body w1 is superseded by 2-b, so the document is no target. */
  private static final Consumer<HistoryBuilder> ORDER_WITHOUT_TARGET =
      UPDATE.andThen(history -> history.addSelectorOrder("w1").addReceipt("erased", 0));

  /** The order permits one match, and a second document has another. */
  private static final Consumer<HistoryBuilder> ORDER_WITH_TOO_MANY_MATCHES =
      history -> history.addMatchInSecondDocument().addSelectorOrder("w1", 1, 202);

  static final List<Case> CASES =
      List.of(
          new Case(
              ERASED_MATCH_NEVER_RETURNS,
              "unacknowledged match",
              UPDATE.andThen(
                  history ->
                      history
                          .addMatchingPut("w3", "2-b", 503, null)
                          .addSelectorOrder("w1")
                          .addReceipt("erased", 0)),
              history -> history.addRead("2-b", "w2"),
              history -> history.addRead("3-c", "w3")),
          new Case(
              ERASED_MATCH_NEVER_RETURNS,
              "match that was saved before the release",
              UPDATE.andThen(history -> history.addSelectorOrder("w1")),
              history ->
                  history
                      .addReceipt("erased", 0)
                      .addRelease(200)
                      .addMatchingPut("w3", "2-b", 201, "3-c")
                      .addQuery(Kind.SEARCH_GROUP, "3-c"),
              history ->
                  history
                      .addMatchingPut("w3", "2-b", 201, "3-c")
                      .addReceipt("erased", 0)
                      .addRelease(200)
                      .addQuery(Kind.SEARCH_GROUP, "3-c")),
          new Case(
              ERASED_MATCH_NEVER_RETURNS,
              "unacknowledged write of a target",
              ID_ORDER.andThen(history -> history.addPut("w2", null, 503, null)),
              history -> history.addRelease(503).addRead("1-b", "w2"),
              history -> history.addRead("1-b", "w2").addRelease(200)),
          new Case(
              STANDING_ORDER_REFUSES_WRITES,
              "target of an order by ids",
              ID_ORDER.andThen(history -> history.addPut("w2", null, 201, "1-b")),
              history -> history.overlapPrevious().addRelease(200),
              history -> history.addRelease(200)),
          new Case(
              STANDING_ORDER_REFUSES_WRITES,
              "target of a selector order",
              history -> history.addSelectorOrder("w1").addReceipt("erased"),
              history -> history.addForbiddenPut("w2", null, ORDER_REASON),
              history -> history.addPut("w2", null, 201, "1-b")),
          new Case(
              STANDING_ORDER_REFUSES_WRITES,
              "match",
              ORDER_WITHOUT_TARGET,
              history -> history.addPut("w3", "2-b", 201, "3-c"),
              history -> history.addMatchingPut("w3", "2-b", 201, "3-c")),
          new Case(
              STANDING_ORDER_REFUSES_WRITES,
              "refused release",
              HistoryBuilder::addErasureOrder,
              history ->
                  history.addRelease(503).addReceipt("erased").addPut("w2", null, 201, "1-b"),
              history ->
                  history.addRelease(409).addReceipt("erased").addPut("w2", null, 201, "1-b")),
          new Case(
              RELEASED_ORDER_ADMITS_WRITES,
              "target",
              ID_ORDER.andThen(history -> history.addRelease(200)),
              history -> history.overlapPrevious().addForbiddenPut("w2", null, ORDER_REASON),
              history -> history.addForbiddenPut("w2", null, ORDER_REASON)),
          new Case(
              RELEASED_ORDER_ADMITS_WRITES,
              "match",
              ORDER_WITHOUT_TARGET.andThen(history -> history.addRelease(200)),
              HistoryBuilder::addBranchThatOrderRefuses,
              history -> history.addForbiddenPut("w1", "2-b", ORDER_REASON)),
          new Case(
              RELEASED_ORDER_ADMITS_WRITES,
              "order that does not stand",
              history ->
                  history.addErasureOrder(Map.of("standing", false), 202).addReceipt("erased"),
              history -> history.addPut("w2", null, 201, "1-b"),
              history -> history.addForbiddenPut("w2", null, ORDER_REASON)),
          new Case(
              ERASED_CONTENT_IS_SUPPRESSED,
              "branch after the release",
              ORDER_WITHOUT_TARGET.andThen(history -> history.addRelease(200)),
              HistoryBuilder::addBranchThatOrderRefuses,
              history -> history.addMatchingBranch()),
          new Case(
              FORBIDDEN_WRITE_HAS_CAUSE,
              "neither a match nor a target",
              ORDER_WITHOUT_TARGET,
              history -> history.addForbiddenPut("w1", "2-b", ORDER_REASON),
              history -> history.addForbiddenPut("w3", "2-b", ORDER_REASON)),
          new Case(
              FORBIDDEN_WRITE_HAS_CAUSE,
              "before an order with an unknown outcome",
              _ -> {},
              history ->
                  history.addErasureOrder(Map.of(), 503).addForbiddenPut("w2", null, ORDER_REASON),
              history ->
                  history.addForbiddenPut("w2", null, ORDER_REASON).addErasureOrder(Map.of(), 503)),
          new Case(
              FORBIDDEN_WRITE_HAS_CAUSE,
              "reason without the id",
              ID_ORDER,
              history -> history.addForbiddenPut("w2", "1-a", ORDER_REASON),
              history -> history.addForbiddenPut("w2", "1-a", "The revision was purged.")),
          new Case(
              FORBIDDEN_WRITE_HAS_CAUSE,
              "failed order",
              ORDER_WITH_TOO_MANY_MATCHES.andThen(history -> history.addReceipt("failed")),
              history -> history.addMatchingPut("w2", "1-a", 201, "2-b"),
              history -> history.addForbiddenPut("w1", "1-a", ORDER_REASON)),
          new Case(
              SAVED_WRITE_IS_REFLECTED,
              "failed order",
              ORDER_WITH_TOO_MANY_MATCHES.andThen(history -> history.addReceipt("failed")),
              history -> history.addRead("1-a", "w1"),
              HistoryBuilder::addMissingRead),
          new Case(
              SAVED_WRITE_IS_REFLECTED,
              "order that gets 400",
              history -> history.addMatchInSecondDocument().addSelectorOrder("w1", 1, 400),
              history -> history.addRead("1-a", "w1"),
              HistoryBuilder::addMissingRead),
          new Case(
              SAVED_WRITE_IS_REFLECTED,
              "correction during an order",
              history -> history.addSelectorOrder("w1"),
              history ->
                  history.addPut("w2", "1-a", 503, null).addReceipt("erased").addMissingRead(),
              history ->
                  history.addPut("w2", "1-a", 201, "2-b").addReceipt("erased").addMissingRead()),
          new Case(
              SAVED_WRITE_IS_REFLECTED,
              "possible target that is created after the release",
              history ->
                  history
                      .addPut("w2", "1-a", 503, null)
                      .addSelectorOrder("w1")
                      .addReceipt("erased")
                      .addRelease(200)
                      .addPut("w3", null, 201, "1-c"),
              history -> history.addRead("1-c", "w3"),
              HistoryBuilder::addMissingRead),
          new Case(
              ORDER_COUNTS_ITS_TARGETS,
              "uncounted purge of the parent of an unacknowledged match",
              history ->
                  history
                      .addPut("w2", "1-a", 503, null)
                      .addSelectorOrder("w2")
                      .addReceipt("erased", 0),
              history -> history.addRead("1-a", "w1"),
              HistoryBuilder::addMissingRead),
          new Case(
              ORDER_COUNTS_ITS_TARGETS,
              "uncounted document that is closed to writes",
              history -> history.addPut("w2", "1-a", 503, null).addSelectorOrder("w2"),
              history -> history.addReceipt("erased", 1).addForbiddenPut("w3", null, ORDER_REASON),
              history -> history.addReceipt("erased", 0).addForbiddenPut("w3", null, ORDER_REASON)),
          new Case(
              ORDER_COUNTS_ITS_TARGETS,
              "superseded match",
              UPDATE.andThen(history -> history.addSelectorOrder("w1")),
              history -> history.addReceipt("erased", 0),
              history -> history.addReceipt("erased", 1)),
          new Case(
              ORDER_COUNTS_ITS_TARGETS,
              "above max_matches",
              ORDER_WITH_TOO_MANY_MATCHES,
              history -> history.addReceipt("failed"),
              history -> history.addReceipt("erased", 2)),
          new Case(
              ERASURE_ORDER_COMPLETES,
              "failure after saved",
              ORDER_WITH_TOO_MANY_MATCHES,
              history -> history.addReceipt("running").addReceipt("failed"),
              history -> history.addReceipt("saved").addReceipt("failed")),
          new Case(
              ERASURE_ORDER_COMPLETES,
              "failure within max_matches",
              history -> history.addSelectorOrder("w1", 1, 202),
              history -> history.addReceipt("erased"),
              history -> history.addReceipt("failed")),
          new Case(
              ERASURE_ORDER_COMPLETES,
              "listed order whose response was lost",
              history -> history.addErasureOrder(Map.of("reference", "r"), 503).addOrderList("r"),
              history -> history.addReceipt("erased"),
              history -> history.addReceipt("running")),
          new Case(
              RECEIPT_MATCHES_RELEASE,
              "standing after the release",
              ID_ORDER,
              history -> history.addRelease(503).setStanding(true).addReceipt("erased"),
              history -> history.addRelease(200).setStanding(true).addReceipt("erased")),
          new Case(
              RECEIPT_MATCHES_RELEASE,
              "not standing without a release",
              ID_ORDER,
              history -> history.addRelease(503).setStanding(false).addReceipt("erased"),
              history -> history.setStanding(false).addReceipt("erased")),
          new Case(
              RECEIPT_MATCHES_RELEASE,
              "409 after saved",
              HistoryBuilder::addErasureOrder,
              history -> history.addRelease(409).addReceipt("erased"),
              history -> history.addReceipt("erased").addRelease(409)),
          new Case(
              ERASED_BODY_IS_IN_NO_FILE,
              "unacknowledged match",
              history ->
                  history
                      .addPut("w2", "1-a", 503, null)
                      .addSelectorOrder("w2")
                      .addReceipt("erased", 0),
              history -> history.addRelease(200).addFileAction(Kind.FILE_SEARCH, "w1", "w2"),
              history -> history.addFileAction(Kind.FILE_SEARCH, "w1", "w2")));

  private StandingOrderCases() {}
}
