package io.purgedb.system.check;

import static io.purgedb.system.check.Promise.ATTACHMENT_STAYS_WITH_LEAF;
import static io.purgedb.system.check.Promise.CHANGE_FEED_SKIPS_NOTHING;
import static io.purgedb.system.check.Promise.CONTENT_MATCHES_WRITE;
import static io.purgedb.system.check.Promise.EDIT_OF_PURGED_REVISION_IS_REFUSED;
import static io.purgedb.system.check.Promise.FENCED_NODE_GIVES_NO_VERDICT;
import static io.purgedb.system.check.Promise.NODES_CONVERGE;
import static io.purgedb.system.check.Promise.ONE_CONCURRENT_UPDATE_IS_SAVED;
import static io.purgedb.system.check.Promise.PURGED_REVISION_NEVER_RETURNS;
import static io.purgedb.system.check.Promise.READS_ARE_MONOTONIC;
import static io.purgedb.system.check.Promise.REFUSED_WRITE_IS_NOT_STORED;
import static io.purgedb.system.check.Promise.REPLAY_OF_PURGED_REVISION_IS_REFUSED;
import static io.purgedb.system.check.Promise.RESPONSES_FOLLOW_API;
import static io.purgedb.system.check.Promise.REVOKED_USER_IS_REFUSED;
import static io.purgedb.system.check.Promise.SAVED_WRITE_IS_REFLECTED;
import static io.purgedb.system.check.Promise.SUPERSEDED_REVISION_NEVER_RETURNS;
import static io.purgedb.system.check.Promise.VERDICT_USES_CURRENT_STATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.history.RecordedExchange.Kind;
import io.purgedb.system.history.RecordedHistory;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * Each checker can fail. A case is two histories with a common prefix: one that is permitted, and
 * one that violates the promise. Both start with the saved revision 1-a, whose body is w1.
 */
class PromiseTest {
  record Case(
      Promise promise,
      String name,
      Consumer<HistoryBuilder> prefix,
      Consumer<HistoryBuilder> permitted,
      Consumer<HistoryBuilder> violating) {
    @Override
    public String toString() {
      return promise + ": " + name;
    }
  }

  static final Consumer<HistoryBuilder> UPDATE = history -> history.addPut("w2", "1-a", 201, "2-b");
  private static final Consumer<HistoryBuilder> PURGE = history -> history.addPurge("1-a", 201);

  static final List<Case> CASES =
      List.of(
          new Case(
              PURGED_REVISION_NEVER_RETURNS,
              "read",
              PURGE,
              history -> history.overlapPrevious().addRead("1-a", "w1"),
              history -> history.addRead("1-a", "w1")),
          new Case(
              PURGED_REVISION_NEVER_RETURNS,
              "unknown outcome",
              _ -> {},
              history -> history.addPurge("1-a", 503).addRead("1-a", "w1"),
              history -> history.addPurge("1-a", 201).addRead("1-a", "w1")),
          new Case(
              PURGED_REVISION_NEVER_RETURNS,
              "listing",
              PURGE,
              history -> history.addQuery(Kind.ALL_DOCS),
              history -> history.addQuery(Kind.ALL_DOCS, "1-a")),
          new Case(
              PURGED_REVISION_NEVER_RETURNS,
              "search",
              PURGE,
              history -> history.addQuery(Kind.SEARCH_GROUP),
              history -> history.addQuery(Kind.SEARCH_GROUP, "1-a")),
          new Case(
              PURGED_REVISION_NEVER_RETURNS,
              "change feed",
              PURGE,
              history -> history.addChanges("0", "t1"),
              history -> history.addChanges("0", "t1", "1-a")),
          new Case(
              PURGED_REVISION_NEVER_RETURNS,
              "ancestor",
              UPDATE.andThen(history -> history.addPurge("2-b", 201)),
              HistoryBuilder::addMissingRead,
              history -> history.addRead("1-a", "w1")),
          new Case(
              PURGED_REVISION_NEVER_RETURNS,
              "body under a new revision",
              PURGE,
              history -> history.addPut("w2", null, 201, "1-b").addRead("1-b", "w2"),
              history -> history.addRead("1-b", "w1")),
          new Case(
              PURGED_REVISION_NEVER_RETURNS,
              "edit in flight",
              history -> history.addPut("w2", "1-a", 503, null),
              history -> history.addPurge("1-a", 503).addRead("2-b", "w2"),
              history -> history.addPurge("*", 201).addRead("2-b", "w2")),
          new Case(
              EDIT_OF_PURGED_REVISION_IS_REFUSED,
              "acknowledged",
              PURGE,
              history -> history.addPut("w2", "1-a", 409, null),
              UPDATE),
          new Case(
              EDIT_OF_PURGED_REVISION_IS_REFUSED,
              "stored after 503",
              PURGE.andThen(history -> history.addPut("w2", "1-a", 503, null)),
              HistoryBuilder::addMissingRead,
              history -> history.addRead("2-b", "w2")),
          new Case(
              SAVED_WRITE_IS_REFLECTED,
              "read",
              _ -> {},
              history -> history.overlapPrevious().addMissingRead(),
              HistoryBuilder::addMissingRead),
          new Case(
              SAVED_WRITE_IS_REFLECTED,
              "search",
              _ -> {},
              history -> history.addQuery(Kind.SEARCH_GROUP, "1-a"),
              history -> history.addQuery(Kind.SEARCH_GROUP)),
          new Case(
              SAVED_WRITE_IS_REFLECTED,
              "listing",
              _ -> {},
              history -> history.addDelete("1-a", 503).addQuery(Kind.ALL_DOCS),
              history -> history.addDelete("1-a", 598).addQuery(Kind.ALL_DOCS)),
          new Case(
              SAVED_WRITE_IS_REFLECTED,
              "lost branch",
              history -> history.overlapPrevious().addPut("w2", null, 201, "1-b"),
              history -> history.addRead("1-b", "w2", "1-a"),
              history -> history.addRead("1-b", "w2")),
          new Case(
              SAVED_WRITE_IS_REFLECTED,
              "late purge of a re-created id",
              _ -> {},
              history -> history.addPurge("*", 503).addPut("w2", null, 201, "1-b").addMissingRead(),
              history ->
                  history.addPurge("*", 201).addPut("w2", null, 201, "1-b").addMissingRead()),
          new Case(
              SAVED_WRITE_IS_REFLECTED,
              "purge of another leaf",
              _ -> {},
              history -> history.overlapPrevious().addPurge("1-b", 201).addMissingRead(),
              history -> history.addPurge("1-b", 201).addMissingRead()),
          new Case(
              SUPERSEDED_REVISION_NEVER_RETURNS,
              "ancestor as a conflict",
              UPDATE,
              history -> history.addRead("2-b", "w2"),
              history -> history.addRead("2-b", "w2", "1-a")),
          new Case(
              READS_ARE_MONOTONIC,
              "unsaved update",
              history -> history.addPut("w2", "1-a", 503, null),
              history -> history.addRead("1-a", "w1").addRead("2-b", "w2"),
              history -> history.addRead("2-b", "w2").addRead("1-a", "w1")),
          new Case(
              REFUSED_WRITE_IS_NOT_STORED,
              "409",
              _ -> {},
              history -> history.addPut("w2", null, 503, null).addRead("1-b", "w2", "1-a"),
              history -> history.addPut("w2", null, 409, null).addRead("1-b", "w2", "1-a")),
          new Case(
              REFUSED_WRITE_IS_NOT_STORED,
              "shed request",
              _ -> {},
              history -> history.addUnavailablePut("w2", "No quorum.").addRead("1-b", "w2", "1-a"),
              history ->
                  history
                      .addUnavailablePut("w2", "The node is overloaded. Nothing was stored.")
                      .addRead("1-b", "w2", "1-a")),
          new Case(
              NODES_CONVERGE,
              "count of a partition",
              history -> history.startFinalRound().addRead("1-a", "w1"),
              history -> history.addPartitionInfo(1),
              history -> history.addPartitionInfo(2)),
          new Case(
              CONTENT_MATCHES_WRITE,
              "body of another revision",
              UPDATE,
              history -> history.addRead("2-b", "w2"),
              history -> history.addRead("2-b", "w1")),
          new Case(
              CONTENT_MATCHES_WRITE,
              "body that nobody wrote",
              _ -> {},
              history -> history.addRead("1-a", "w1"),
              history -> history.addRead("2-b", "w9")),
          new Case(
              VERDICT_USES_CURRENT_STATE,
              "update of a superseded revision",
              UPDATE,
              history -> history.overlapPrevious().addPut("w3", "1-a", 201, "2-c"),
              history -> history.addPut("w3", "1-a", 201, "2-c")),
          new Case(
              VERDICT_USES_CURRENT_STATE,
              "refusal of a leaf",
              _ -> {},
              UPDATE.andThen(history -> history.addPut("w3", "1-a", 409, null)),
              history -> history.addPut("w3", "1-a", 409, null)),
          new Case(
              CHANGE_FEED_SKIPS_NOTHING,
              "update",
              history -> history.addChanges("0", "t1", "1-a").addPut("w2", "1-a", 201, "2-b"),
              history -> history.addChanges("t1", "t2", "2-b"),
              history -> history.addChanges("t1", "t2")),
          new Case(
              CHANGE_FEED_SKIPS_NOTHING,
              "token inside a page",
              UPDATE.andThen(history -> history.addChanges("0", "t1", "2-b")),
              history -> history.addChanges("t1", "t2"),
              history -> history.addChanges(HistoryBuilder.FIRST_ROW_TOKEN, "t2")),
          new Case(
              PURGED_REVISION_NEVER_RETURNS,
              "open_revs",
              PURGE,
              history -> history.addLeaves(Kind.OPEN_REVS),
              history -> history.addLeaves(Kind.OPEN_REVS, "1-a")),
          new Case(
              PURGED_REVISION_NEVER_RETURNS,
              "_find",
              PURGE,
              history -> history.addQuery(Kind.FIND_INDEXED),
              history -> history.addQuery(Kind.FIND_INDEXED, "1-a")),
          new Case(
              PURGED_REVISION_NEVER_RETURNS,
              "continuous feed",
              PURGE,
              history -> history.addChanges(Kind.CONTINUOUS, "0", "t1"),
              history -> history.addChanges(Kind.CONTINUOUS, "0", "t1", "1-a")),
          new Case(
              PURGED_REVISION_NEVER_RETURNS,
              "attachment",
              PURGE,
              history -> history.addDownload(404, "scan"),
              history -> history.addDownload(200, "scan")),
          new Case(
              PURGED_REVISION_NEVER_RETURNS,
              "erasure order",
              HistoryBuilder::addErasureOrder,
              history -> history.addReceipt("running").addRead("1-a", "w1").addReceipt("erased"),
              history -> history.addReceipt("saved").addRead("1-a", "w1").addReceipt("erased")),
          new Case(
              EDIT_OF_PURGED_REVISION_IS_REFUSED,
              "replicated child",
              history -> history.addPurge("1-a", 201, "1-a"),
              history -> history.addReplicatedChild("forbidden"),
              history -> history.addReplicatedChild()),
          new Case(
              REPLAY_OF_PURGED_REVISION_IS_REFUSED,
              "no row",
              history -> history.addPurge("1-a", 201, "1-a"),
              history -> history.addReplay("forbidden"),
              history -> history.addReplay()),
          new Case(
              SAVED_WRITE_IS_REFLECTED,
              "_bulk_get",
              _ -> {},
              history -> history.addLeaves(Kind.BULK_GET, "1-a"),
              history -> history.addLeaves(Kind.BULK_GET)),
          new Case(
              SAVED_WRITE_IS_REFLECTED,
              "_find",
              _ -> {},
              history -> history.addQuery(Kind.FIND_RANGE, "1-a"),
              history -> history.addQuery(Kind.FIND_RANGE)),
          new Case(
              SAVED_WRITE_IS_REFLECTED,
              "rows of a view",
              _ -> {},
              history -> history.addViewQuery(Kind.VIEW_ROWS, "1-a"),
              history -> history.addViewQuery(Kind.VIEW_ROWS)),
          new Case(
              SAVED_WRITE_IS_REFLECTED,
              "reduction of a view",
              _ -> {},
              history -> history.addViewQuery(Kind.VIEW_REDUCTION, "1-a"),
              history -> history.addViewQuery(Kind.VIEW_REDUCTION)),
          new Case(
              SAVED_WRITE_IS_REFLECTED,
              "id created after its erasure order",
              history ->
                  history
                      .addErasureOrder()
                      .addReceipt("erased")
                      .addRelease(200)
                      .addPut("w2", null, 201, "1-b"),
              history -> history.addRead("1-b", "w2"),
              HistoryBuilder::addMissingRead),
          new Case(
              ONE_CONCURRENT_UPDATE_IS_SAVED,
              "two are saved",
              history -> history.addRacingPut("w2", 201, "2-b").overlapPrevious(),
              history -> history.addRacingPut("w3", 409, null),
              history -> history.addRacingPut("w3", 201, "2-c")),
          new Case(
              ONE_CONCURRENT_UPDATE_IS_SAVED,
              "none is saved",
              history -> history.addRacingPut("w2", 409, null).overlapPrevious(),
              history -> history.addRacingPut("w3", 201, "2-c"),
              history -> history.addRacingPut("w3", 409, null)),
          new Case(
              SUPERSEDED_REVISION_NEVER_RETURNS,
              "attachment that the child lacks",
              _ -> {},
              history -> history.addPutWithStub().addDownload(200, "scan"),
              history -> history.addPut("w2", "1-a", 201, "2-b").addDownload(200, "scan")),
          new Case(
              SUPERSEDED_REVISION_NEVER_RETURNS,
              "attachment that the grandchild lacks",
              HistoryBuilder::addPutWithStub,
              history -> history.addPut("w3", "2-b", 503, null).addDownload(200, "scan"),
              history -> history.addPut("w3", "2-b", 201, "3-c").addDownload(200, "scan")),
          new Case(
              SUPERSEDED_REVISION_NEVER_RETURNS,
              "attachment of a replaced edit with an unknown outcome",
              history -> history.addPutWithStub("w2", 503, null).addRead("2-b", "w2"),
              history -> history.addDownload(200, "scan"),
              history -> history.addPut("w3", "2-b", 201, "3-c").addDownload(200, "scan")),
          new Case(
              SUPERSEDED_REVISION_NEVER_RETURNS,
              "attachment of a purged child",
              HistoryBuilder::addPutWithStub,
              history -> history.addPurge("2-b", 503).addDownload(200, "scan"),
              history -> history.addPurge("2-b", 201, "2-b").addDownload(200, "scan")),
          new Case(
              SUPERSEDED_REVISION_NEVER_RETURNS,
              "attachment stub on a parent with unknown ancestry",
              history -> history.addPut("w2", "1-a", 201, "2-b").overlapPrevious(),
              history -> history.addPutWithStub("w3", "1-a", 503, null).addDownload(200, "scan"),
              history -> history.addPutWithStub("w3", "2-d", 503, null).addDownload(200, "scan")),
          new Case(
              SUPERSEDED_REVISION_NEVER_RETURNS,
              "attachment stub with an unknown outcome on a parent that lacks the attachment",
              _ -> {},
              history ->
                  history
                      .addPutWithStub()
                      .addPutWithStub("w3", "2-b", 503, null)
                      .addDownload(200, "scan"),
              history ->
                  history
                      .addPut("w2", "1-a", 201, "2-b")
                      .addPutWithStub("w3", "2-b", 503, null)
                      .addDownload(200, "scan")),
          new Case(
              SUPERSEDED_REVISION_NEVER_RETURNS,
              "attachment that two branches have dropped",
              history ->
                  history
                      .addPutWithStub()
                      .overlapPrevious()
                      .addPutWithStub("w4", 201, "2-d")
                      .addPut("w3", "2-b", 201, "3-c"),
              history -> history.addDownload(200, "scan"),
              history -> history.addPut("w5", "2-d", 201, "3-e").addDownload(200, "scan")),
          new Case(
              ATTACHMENT_STAYS_WITH_LEAF,
              "wrong content",
              _ -> {},
              history -> history.addDownload(200, "scan"),
              history -> history.addDownload(200, "other")),
          new Case(
              ATTACHMENT_STAYS_WITH_LEAF,
              "missing",
              _ -> {},
              history -> history.addPut("w2", "1-a", 503, null).addDownload(404, "scan"),
              history -> history.addDownload(404, "scan")),
          new Case(
              CHANGE_FEED_SKIPS_NOTHING,
              "longpoll",
              _ -> {},
              history -> history.addChanges(Kind.LONGPOLL, "0", "t1", "1-a"),
              history -> history.addChanges(Kind.LONGPOLL, "0", "t1")),
          new Case(
              PURGED_REVISION_NEVER_RETURNS,
              "selector order for a leaf",
              history -> history.addSelectorOrder("w1").addReceipt("erased"),
              HistoryBuilder::addMissingRead,
              history -> history.addRead("1-a", "w1")),
          new Case(
              PURGED_REVISION_NEVER_RETURNS,
              "selector order that overlaps an update",
              _ -> {},
              history ->
                  history
                      .addSelectorOrder("w1")
                      .addPut("w2", "1-a", 201, "2-b")
                      .addReceipt("erased", 0)
                      .addRead("2-b", "w2"),
              history ->
                  history
                      .addSelectorOrder("w1")
                      .addReceipt("erased")
                      .addPut("w2", "1-a", 503, null)
                      .addRead("2-b", "w2")),
          new Case(
              SAVED_WRITE_IS_REFLECTED,
              "selector order for a superseded revision",
              UPDATE.andThen(history -> history.addSelectorOrder("w1").addReceipt("erased", 0)),
              history -> history.addRead("2-b", "w2"),
              HistoryBuilder::addMissingRead),
          new Case(
              REVOKED_USER_IS_REFUSED,
              "saved revocation",
              history -> history.addStatus(Kind.GRANT, 200).addStatus(Kind.REVOKE, 200),
              history ->
                  history
                      .overlapPrevious()
                      .addStatus(Kind.USER_READ, 200)
                      .addStatus(Kind.USER_READ, 403),
              history -> history.addStatus(Kind.USER_READ, 200)),
          new Case(
              REVOKED_USER_IS_REFUSED,
              "unknown outcome",
              history -> history.addStatus(Kind.GRANT, 200).addStatus(Kind.REVOKE, 503),
              history -> history.addStatus(Kind.USER_READ, 200),
              history -> history.addStatus(Kind.REVOKE, 200).addStatus(Kind.USER_READ, 200)),
          new Case(
              FENCED_NODE_GIVES_NO_VERDICT,
              "read",
              history -> history.addFileAction(Kind.NODE_FENCE),
              history ->
                  history
                      .addStatus(Kind.READ, 503)
                      .addFileAction(Kind.DISK_WIPE)
                      .addRead("1-a", "w1"),
              history -> history.addRead("1-a", "w1").addFileAction(Kind.DISK_WIPE)),
          new Case(
              FENCED_NODE_GIVES_NO_VERDICT,
              "write",
              history -> history.addFileAction(Kind.DISK_WIPE).addFileAction(Kind.NODE_FENCE),
              history -> history.addPut("w2", "1-a", 503, null).addFileAction(Kind.DISK_WIPE),
              UPDATE),
          new Case(
              RESPONSES_FOLLOW_API,
              "status",
              _ -> {},
              history -> history.addPut("w2", "1-a", 503, null),
              history -> history.addPut("w2", "1-a", 500, null)),
          new Case(
              RESPONSES_FOLLOW_API,
              "repeated hit",
              _ -> {},
              history -> history.addQuery(Kind.SEARCH_GROUP, "1-a"),
              history -> history.addQuery(Kind.SEARCH_GROUP, "1-a", "1-a")),
          new Case(
              NODES_CONVERGE,
              "index",
              history ->
                  history.addPut("w2", "1-a", 503, null).startFinalRound().addRead("2-b", "w2"),
              history -> history.addQuery(Kind.SEARCH_GROUP, "2-b"),
              history -> history.addQuery(Kind.SEARCH_GROUP, "1-a")),
          new Case(
              NODES_CONVERGE,
              "count",
              history -> history.startFinalRound().addRead("1-a", "w1"),
              history -> history.addDatabaseInfo(1),
              history -> history.addDatabaseInfo(2)));

  static final List<Case> ALL_CASES =
      Stream.of(
              CASES,
              ErasureCases.CASES,
              StandingOrderCases.CASES,
              ReceiptCases.CASES,
              StateCases.CASES,
              PartitionCases.CASES)
          .flatMap(List::stream)
          .toList();

  @ParameterizedTest
  @FieldSource("ALL_CASES")
  void reportsOnlyTheViolatingHistory(Case testCase) {
    HistoryBuilder permitted = buildHistory(testCase.prefix().andThen(testCase.permitted()));
    RecordedHistory history = permitted.startFinalRound().addDatabaseInfoIfRoundIsEmpty().build();
    assertThat(
            Arrays.stream(Promise.values())
                .flatMap(promise -> promise.findViolations(history).stream()))
        .isEmpty();

    assertThat(
            testCase
                .promise()
                .findViolations(
                    buildHistory(testCase.prefix().andThen(testCase.violating())).build()))
        .isNotEmpty();
  }

  @Test
  void everyPromiseHasCase() {
    assertThat(ALL_CASES.stream().map(Case::promise)).contains(Promise.values());
  }

  private static HistoryBuilder buildHistory(Consumer<HistoryBuilder> steps) {
    HistoryBuilder builder = new HistoryBuilder().addPut("w1", null, 201, "1-a");
    steps.accept(builder);
    return builder;
  }
}
