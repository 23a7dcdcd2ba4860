package io.purgedb.simulator.mutation;

import io.purgedb.simulator.mutation.RemovedRule.Patch;
import java.util.List;

/** The mutations of commit notices and confirmations. See also {@code CHANGE_CONFIRMATION}. */
final class NoticeMutations {
  private static final String POLLER = "replication/sync/NoticePoller";
  private static final String SOURCE = "replication/sync/NoticeSource";
  private static final String CONFIRMATION = "replication/sync/ChangeConfirmation";

  static final List<SourceMutation> MUTATIONS =
      List.of(
          new SourceMutation(
              "INDEX_BELOW_OWN_SEQUENCE",
              "CommitNoticeTest#searchReflectsAWriteThatThePolledPeerLacks",
              new Patch(
                  "index/feed/IndexFeeder",
                  "copy.getUpdateSequence() <= completeSequence",
                  "isQuery")),
          new SourceMutation(
              "EARLIER_POLL",
              "CommitNoticeTest#pollThatPrecedesABarrierDoesNotPassIt",
              new Patch(
                  POLLER, "this.logicalTime = logicalTime;", "this.logicalTime = Long.MAX_VALUE;")),
          new SourceMutation(
              "GAP_IN_NOTICES",
              "CommitNoticeTest#barrierFetchesAMissedUpdateBeforeItPasses",
              new Patch(SOURCE, "copy.store, cursor,", "copy.store, synced.updateSequence(),")),
          new SourceMutation(
              "EVALUATION_BEFORE_REPAIR",
              "CommitNoticeTest#barrierFetchesAMissedUpdateBeforeItPasses",
              new Patch(
                  POLLER,
                  "puller.pullDocuments(link, keys, MergePolicy.DEFAULT)",
                  "completedFuture(puller.pullDocuments(link, keys, MergePolicy.DEFAULT) != null)")),
          new SourceMutation(
              "NOTICE_OF_FORMER_INCARNATION",
              "CommitNoticeTest#noticeOfAFormerIncarnationPassesNoBarrier",
              new Patch(POLLER, "== resetCount", ">= resetCount")),
          new SourceMutation(
              "NOTICE_AFTER_EXPIRY",
              "CommitNoticeTest#peerThatExpiredTheCopySendsNoNotice",
              new Patch(SOURCE, "!checkpoint.isExpired()", "true")),
          new SourceMutation(
              "NOTICE_BEFORE_SYNC",
              "CommitNoticeTest#peerConfirmsNoChangeBeforeItsSync",
              new Patch(
                  SOURCE,
                  "copy.unsyncedChanges.getSyncedState()",
                  "new SyncedState(copy.store.getUpdateSequence(), 0, List.of())")),
          new SourceMutation(
              "CONFIRMATION_WITHOUT_LOCAL_SYNC",
              "CommitNoticeTest#confirmationWaitsForTheLocalSync",
              new Patch(CONFIRMATION, "store.awaitSync()", "read")),
          new SourceMutation(
              "CONFIRMATION_OF_OTHER_CONTENT",
              "CommitNoticeTest#peerThatKeepsAnotherBodyConfirmsNoChange",
              new Patch("replication/sync/ConfirmationReplica", "!hasUnstoredLeaf[0]", "true")),
          new SourceMutation(
              "CONFIRMATION_SKIPS_A_PAGE",
              "CommitNoticeTest#laterPageConfirmsNothingBeforeTheEarlierOne",
              new Patch(
                  CONFIRMATION, "progress.pageResult.thenCompose(", "ownResult.thenCompose(")));

  private NoticeMutations() {}
}
