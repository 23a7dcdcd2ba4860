package io.purgedb.simulator.mutation;

import io.purgedb.simulator.mutation.RemovedRule.Patch;
import java.util.List;

/** The mutations of the conditions under which a record moves without a merge. */
final class TransferMutations {
  private static final String READER = "storage/segment/RecordBatchReader";
  private static final String SHARD = "storage/segment/SegmentShard";
  private static final String SENDER = "replication/bulk/RecordSender";
  private static final String RECEIVER = "replication/bulk/RecordReceiver";

  static final List<SourceMutation> MUTATIONS =
      List.of(
          new SourceMutation(
              "RECORDS_AT_LEVEL_6",
              "RecordTransferTest#previousFeatureLevelTransfersNoRecord",
              new Patch(RECEIVER, "!hasLevel7.getAsBoolean()", "false")),
          new SourceMutation(
              "RECORDS_FOR_SERVING_COPY",
              "RecordTransferTest#servingCopyTakesNoRecord",
              new Patch(RECEIVER, "!link.copy.isRecovering()", "false"),
              new Patch("replication/copy/CopyWriter", "!copy.isRecovering()", "false")),
          new SourceMutation(
              "RECORD_IGNORES_KNOWN_KEY",
              "RecordTransferTest#recordInFlightDoesNotUndoAPurge",
              new Patch(SHARD, "!mayContainKey(entry.key())", "true")),
          new SourceMutation(
              "RECORD_IGNORES_COLD_KEY",
              "RecordTransferTest#recordDoesNotUndoAPurgeWhoseKeyIsCold",
              new Patch(SHARD, "registry.mightContain(key)", "false")),
          new SourceMutation(
              "RECORD_OF_PURGED_KEY_IS_REQUESTED",
              "RecordTransferTest#staleSourceSendsNoBodyThatTheTargetHasPurged",
              new Patch(RECEIVER, "link.copy.store.mayContainKey(key)", "false")),
          new SourceMutation(
              "REPLACED_RECORD_IS_SENT",
              "RecordTransferTest#sourceSendsNoRecordThatIsPurgedDuringItsRead",
              new Patch(READER, "results.set(index, null);", "")),
          new SourceMutation(
              "UNSYNCED_RECORD_IS_SENT",
              "RecordTransferTest#sourceSendsNoUnsyncedRecord",
              new Patch(READER, "log.getSyncedPosition()", "Long.MAX_VALUE")),
          new SourceMutation(
              "NO_RECORD_TEST",
              "RecordTransferTest#sourceTestsEachRecordAgainstItsRules",
              new Patch(SENDER, "!rules.hasSelector()", "true")),
          new SourceMutation(
              "RECORD_IGNORES_TARGET_RULE",
              "RecordTransferTest#sourceThatLacksARuleOfTheTargetSendsNoRecord",
              new Patch(SENDER, "!= ruleStateDigest", "== -1")),
          new SourceMutation(
              "RECORD_IGNORES_NEW_RULE",
              "RecordTransferTest#ruleThatArrivesDuringATransferVoidsItsRecords",
              new Patch(RECEIVER, "!= ruleStateDigest", "== -1")),
          new SourceMutation(
              "RECORD_IGNORES_INCARNATION",
              "RecordTransferTest#recordThatItsSourceHasSinceLostIsNotAppended",
              new Patch(RECEIVER, "!= sourceIncarnation", "== -1")),
          new SourceMutation(
              "RECORD_WITH_COVERS",
              "RecordTransferTest#recreatedIdGetsAPurgeRecordOnTheTarget",
              new Patch(READER, "ShardStore.HAS_COVERS |", "")),
          new SourceMutation(
              "RECORD_WITH_PENDING_LEAF",
              "RecordTransferTest#pendingLeafBlocksTheReadsOfTheTarget",
              new Patch(READER, "| ShardStore.HAS_PENDING", "")),
          new SourceMutation(
              "RECORD_WITH_PARTS",
              "RecordTransferTest#documentWithPagesArrivesWhole",
              new Patch(READER, "!DataRecords.hasParts(record)", "true")),
          new SourceMutation(
              "OMITTED_RECORD_IS_NOT_MERGED",
              "RecordTransferTest#documentWithPagesArrivesWhole",
              new Patch(RECEIVER, "remainingKeys.add(key);", "")),
          new SourceMutation(
              "APPENDED_RECORD_COUNTS_AS_SYNCED",
              "RecordTransferTest#targetListsNoRecordBeforeItsSync",
              new Patch("replication/copy/UnsyncedChanges", "!appendedKeys.isEmpty()", "false")),
          new SourceMutation(
              "RECORD_WITH_CHUNKS",
              "ChunkSyncTest#rebuiltCopyHasItsChunksWhenItServes",
              new Patch(SENDER, "!copy.chunks.mayHaveChunks(entry.key())", "true")),
          new SourceMutation(
              "RECORD_WITH_LOST_CHUNKS",
              "ChunkSyncTest#rebuiltCopyTakesTheChunksThatItsSourceHasLost",
              new Patch(SENDER, "copy.chunks.needsRepair()", "false")));

  private TransferMutations() {}
}
