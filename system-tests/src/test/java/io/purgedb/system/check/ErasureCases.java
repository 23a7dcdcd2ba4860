package io.purgedb.system.check;

import static io.purgedb.system.check.Promise.ERASED_BODY_IS_IN_NO_FILE;
import static io.purgedb.system.check.Promise.ERASURE_ORDER_COMPLETES;
import static io.purgedb.system.check.Promise.PURGE_FEED_SKIPS_NOTHING;

import io.purgedb.system.check.PromiseTest.Case;
import io.purgedb.system.history.RecordedExchange.Kind;
import java.util.List;

/** The cases of {@link PromiseTest} for erasure orders and the purge feed. */
final class ErasureCases {
  static final List<Case> CASES =
      List.of(
          new Case(
              PURGE_FEED_SKIPS_NOTHING,
              "gap",
              history -> history.addFeedRegistration().addPurge("*", 201),
              history ->
                  history
                      .addFeedBatch(/* hasId= */ false, /* hasMore= */ true)
                      .addFeedBatch(/* hasId= */ true, /* hasMore= */ false),
              history -> history.addFeedBatch(/* hasId= */ false, /* hasMore= */ false)),
          new Case(
              PURGE_FEED_SKIPS_NOTHING,
              "order for a document without a leaf",
              history ->
                  history
                      .addFeedRegistration()
                      .addPurge("*", 201)
                      .addFeedBatch(/* hasId= */ true, /* hasMore= */ false)
                      .setMatchedCount(0)
                      .addErasureOrder()
                      .addReceipt("erased"),
              history -> history.addFeedBatch(/* hasId= */ true, /* hasMore= */ false),
              history -> history.addFeedBatch(/* hasId= */ false, /* hasMore= */ false)),
          new Case(
              PURGE_FEED_SKIPS_NOTHING,
              "order after an earlier delivery",
              history ->
                  history
                      .addFeedRegistration()
                      .addFeedBatch(/* hasId= */ true, /* hasMore= */ false)
                      .addErasureOrder()
                      .addReceipt("erased"),
              history -> history.addFeedBatch(/* hasId= */ true, /* hasMore= */ false),
              history -> history.addFeedBatch(/* hasId= */ false, /* hasMore= */ false)),
          new Case(
              PURGE_FEED_SKIPS_NOTHING,
              "order for a re-created document",
              history ->
                  history
                      .addFeedRegistration()
                      .addPurge("*", 201)
                      .addPut("w2", null, 201, "2-c")
                      .addFeedBatch(/* hasId= */ true, /* hasMore= */ false)
                      .addErasureOrder()
                      .addReceipt("erased"),
              history -> history.addFeedBatch(/* hasId= */ true, /* hasMore= */ false),
              history -> history.addFeedBatch(/* hasId= */ false, /* hasMore= */ false)),
          new Case(
              PURGE_FEED_SKIPS_NOTHING,
              "order for the remaining leaf of a conflict",
              history ->
                  history
                      .addReplicatedChild()
                      .addMatchingBranch()
                      .addFeedRegistration()
                      .addPartialPurge("2-c", "2-b")
                      .addFeedBatch(/* hasId= */ true, /* hasMore= */ false)
                      .addErasureOrder()
                      .addReceipt("erased"),
              history -> history.addFeedBatch(/* hasId= */ true, /* hasMore= */ false),
              history -> history.addFeedBatch(/* hasId= */ false, /* hasMore= */ false)),
          new Case(
              PURGE_FEED_SKIPS_NOTHING,
              "second purge of an id",
              history ->
                  history
                      .addFeedRegistration()
                      .addPurge("*", 201)
                      .addFeedBatch(/* hasId= */ true, /* hasMore= */ false)
                      .addPurge("*", 201),
              history -> history.addFeedBatch(/* hasId= */ true, /* hasMore= */ false),
              history -> history.addFeedBatch(/* hasId= */ false, /* hasMore= */ false)),
          new Case(
              ERASURE_ORDER_COMPLETES,
              "never erased",
              history -> history.addErasureOrder().addReceipt("saved"),
              history -> history.addReceipt("erased"),
              history -> history.addReceipt("saved")),
          new Case(
              ERASURE_ORDER_COMPLETES,
              "state goes back",
              history -> history.addErasureOrder().addReceipt("saved"),
              history -> history.addReceipt("saved").addReceipt("erased"),
              history -> history.addReceipt("running").addReceipt("erased")),
          new Case(
              ERASED_BODY_IS_IN_NO_FILE,
              "search after the receipt",
              HistoryBuilder::addErasureOrder,
              history -> history.addFileAction(Kind.FILE_SEARCH, "w1").addReceipt("erased"),
              history -> history.addReceipt("erased").addFileAction(Kind.FILE_SEARCH, "w1")),
          new Case(
              ERASED_BODY_IS_IN_NO_FILE,
              "old disk",
              _ -> {},
              history ->
                  history
                      .addErasureOrder()
                      .addReceipt("erased")
                      .addFileAction(Kind.DISK_ROLLBACK)
                      .addFileAction(Kind.FILE_SEARCH, "w1"),
              history ->
                  history
                      .addFileAction(Kind.DISK_ROLLBACK)
                      .addErasureOrder()
                      .addReceipt("erased")
                      .addFileAction(Kind.FILE_SEARCH, "w1")),
          new Case(
              ERASED_BODY_IS_IN_NO_FILE,
              "superseded match after a selector order",
              PromiseTest.UPDATE.andThen(
                  history -> history.addSelectorOrder("w1").addReceipt("erased", 0)),
              history -> history.addFileAction(Kind.FILE_SEARCH, "w2"),
              history -> history.addFileAction(Kind.FILE_SEARCH, "w1", "w2")),
          new Case(
              ERASURE_ORDER_COMPLETES,
              "selector order",
              history -> history.addSelectorOrder("w1"),
              history -> history.addReceipt("erased"),
              history -> history.addReceipt("saved")));

  private ErasureCases() {}
}
