package io.purgedb.simulator.mutation;

import java.util.List;

/** A safety rule, the source patches that remove it, and the scripted test that must then fail. */
public enum RemovedRule {
  PULL_BEFORE_PUSH(
      "LaggingCopyTest#antiEntropyDoesNotSendAPurgedBody",
      new Patch(
          "replication/sync/SyncSource",
          "writer.merge(copy, entry, NO_ID)",
          "completedFuture(null)")),
  ANCESTOR_COVERS(
      "ConcurrentEditTest#purgeOfOneLeafCoversTheParentThatALaggingCopyHolds",
      new Patch("model/AncestorCollector", "distance <= leaf.getAncestorCount()", "distance < 0")),
  REGISTRY_CHECK(
      "LaggingCopyTest#delayedResponseDoesNotRestoreAPurgedRevision",
      new Patch(
          "rule/RuleSet",
          "own.merge(incoming)",
          "own.leaves().isEmpty() && !incoming.leaves().isEmpty() ? incoming : own.merge(incoming)")),
  COMMIT_BEFORE_CHECKPOINT(
      "IndexCrashTest#crashAtEveryFileOperationLeavesTheCheckpointAtOrBelowTheCommit",
      new Patch(
          "index/feed/FeederCommits",
          "boolean isBuilt =",
          "checkpoint.advanceTo(feeder.getPosition().purgeSequence()); boolean isBuilt =")),
  COMPACTION_BOUND(
      "CheckpointTest#liveCheckpointOfACutOffPeerPinsItsRecords",
      new Patch(
          "storage/segment/SegmentPurgeLog",
          "checkpoint -> !checkpoint.isExpired()",
          "checkpoint -> checkpoint.consumer().equals(PurgeCheckpoint.ERASER)"),
      new Patch("storage/segment/SegmentPurgeLog", "checkpoint.sequence() < floor", "false")),
  BARRIER(
      "LaggingCopyTest#isolatedCopyRefusesQueriesAlthoughItsChangesAreConfirmed",
      new Patch(
          "replication/sync/BarrierService",
          "lastWaiter = new Waiter(shards, acceptsNotices);",
          "if (true) { return CompletableFuture.completedFuture(shards); }")),
  SYNC_FROM_BOTH_PEERS(
      "DiskFaultTest#emptyDiskWaitsForTheOnlyHolderOfASavedWrite",
      new Patch(
          "replication/copy/ShardCopy",
          "link.isSyncRequired = false;",
          "links.forEach(each -> each.isSyncRequired = false);")),
  FSYNC_BEFORE_ACKNOWLEDGEMENT(
      "DiskFaultTest#powerLossOfAllNodesRightAfterTheResponseLosesNothing",
      new Patch("storage/log/SegmentView", "file().writeDurably(", "file().write("),
      new Patch("runtime/io/FileHandle", "writeDurably(source, offset)", "write(source, offset)")),
  INCARNATION_VOTES(
      "DiskFaultTest#acknowledgementFromASinceLostDiskDoesNotCount",
      new Patch(
          "replication/copy/Vote",
          "incarnations[other.copyIndex] > other.getIncarnation()",
          "false")),
  REFUSAL_AFTER_TWO_LOSSES(
      "OperatorMistakeTest#twoUnmountedDirectoriesRefuseServiceUntilOneIsRemounted",
      new Patch(
          "replication/copy/ShardCopy",
          "links.isEmpty() || awaiting.hasLostPeer()",
          "links.isEmpty()")),
  MARKER_EVIDENCE(
      "OperatorMistakeTest#markerProvesFormerDirectoriesWithoutAWitness",
      new Patch("replication/copy/LossGuard", "proofId != 0", "false")),
  WITNESS_EVIDENCE(
      "RollbackWitnessTest#otherNodesProveTheRollbackOfAllCopies",
      new Patch("replication/copy/RollbackWitnesses", "reportedCounter > ownCounter", "false")),
  WITNESSED_PURGE(
      "RollbackWitnessTest#rollbackAtTheInstantOfASavedPurgeIsDetected",
      new Patch("replication/copy/UnwitnessedPurges", "batch == null ? sync", "true ? sync")),
  LOST_WITNESS_FILE(
      "RollbackWitnessTest#rollbackIsNotServedAfterTheWitnessFilesHaveVanished",
      new Patch("replication/copy/RollbackWitnesses", "file.getCounter() == 0 ?", "false ?")),
  WITNESS_QUORUM(
      "RollbackWitnessTest#rolledBackCopiesWaitForAStoppedWitness",
      new Patch("replication/sync/CopyRecovery", "witnesses.hasCheckedCopy(copy)", "true")),
  PEER_EVIDENCE(
      "OperatorMistakeTest#formerMachineRecoversAlthoughItsMarkerIsCurrent",
      new Patch("replication/copy/ShardCopy", "observed.isAheadOf(stored)", "false")),
  REPLACED_STATES(
      "AntiEntropyTest#barrierFindsASavedWriteThatAnUnsyncedChangeReplaced",
      new Patch("replication/sync/ChangeMerger", "state.sequence() > afterSequence", "false")),
  MOVE_HANDOVER(
      "MoveTest#targetWaitsForTheLastWriteOfTheOutgoingCopy",
      new Patch("replication/copy/CopyRole", "!(hasSource && sourceLink.isSyncRequired)", "true")),
  PLACEMENT_GENERATION(
      "MoveTest#oldDiskWithStaleMetadataDoesNotRecoverFromTheFormerHolder",
      new Patch("replication/copy/CopyRole", "return assignment.generation();", "return 0;"),
      // The wait for a peer's metadata version also prevents this recovery.
      new Patch("replication/sync/CopyRecovery", "!awaitsMetadata", "true")),
  CURRENT_PLACEMENT_WITHOUT_PEERS(
      "MoveTest#oldDiskWhoseMetadataMarksBothPeersLostDoesNotRecoverAlone",
      new Patch("replication/sync/CopyRecovery", "&& (copies.hasReachedHorizon()", "&& (true"),
      // The wait of a copy with a lost peer also prevents this recovery.
      new Patch("replication/sync/CopyRecovery", "|| hasLostPeer", "")),
  HORIZON_WITH_LOST_PEER(
      "RollbackWitnessTest#rolledBackCopyWithALostPeerWaitsForAStoppedWitness",
      new Patch("replication/sync/CopyRecovery", "|| hasLostPeer", "")),
  LOST_NODE_FENCE(
      "MoveTest#lostNodeThatStillRunsIsNoPartOfAQuorum",
      new Patch("transport/PeerTable", "fencedNodeIds = nodeIds;", "")),
  STEM_VERSION(
      "LaggingCopyTest#stemmedAncestorDoesNotReturnWhenTheTipIsPurgedAfterTheHeal",
      new Patch("model/DocumentMerger", "leaf.version() > other.stemVersion()", "true")),
  ASSUMED_COVERS(
      "ConcurrentEditTest#lateCreateDoesNotRestoreAPurgedDocument",
      new Patch("model/EditAssumptions", "update.parent() != null", "true")),
  SECOND_PHASE(
      "TwoPhasePurgeTest#purgeOfEveryLeafCoversUnsavedEditsOnACutOffCopy",
      new Patch("replication/quorum/EditAdmission", "covers.equals(confirmed.covers())", "true")),
  EXACT_FIRST_PHASE(
      "TwoPhasePurgeTest#unsavedPurgeSparesLaterConflicts",
      new Patch("model/PurgeRules", "Covers.createPending(", "Covers.createClosed(")),
  REMAINING_LEAF_CHECK(
      "TwoPhasePurgeTest#repeatedPurgeRechecksTheLeavesOnTwoCopies",
      new Patch("model/PurgeRules", "leaf.epoch() < epochCount", "false")),
  ROOT_EPOCH_BETWEEN_PHASES(
      "TwoPhasePurgeTest#documentCreatedBetweenThePhasesSurvivesTheSecond",
      new Patch("model/Covers", "pendingEpochCount, watermark == 0 ?", "0, watermark == 0 ?")),
  SUBTREE_COVER(
      "TwoPhasePurgeTest#purgeOfOneLeafCoversItsUnsavedChild",
      new Patch("model/Covers", "cover.kind() == Kind.SUBTREE", "false")),
  UNRESOLVED_WATERMARK(
      "TwoPhasePurgeTest#purgePromisesNoRemainingLeafWhileItsWatermarkMayStillArrive",
      new Patch("model/UnresolvedPurges", "return !leaves.isEmpty()", "return false")),
  ABANDONED_SECOND_PHASE(
      "TwoPhasePurgeTest#delayedSecondPhaseOfAnAbandonedPurgeRemovesNothing",
      new Patch(
          "replication/quorum/QuorumReplica",
          "UnresolvedPurges.mayBeAbandoned(current, next, request.expectedCovers())",
          "false")),
  SECOND_PHASE_AFTER_ANOTHER_PURGE(
      "TwoPhasePurgeTest#savedUpdateSurvivesTwoFailedPurgesAndADelayedSecondPhase",
      new Patch("model/UnresolvedPurges", "!expectedCovers.hasExactCover(cover)", "false")),
  DAMAGE_DURING_QUERY(
      "DiskFaultTest#changeFeedSkipsNoWriteWhenItsCopyIsRepairedDuringTheQuery",
      new Patch(
          "shard/ShardResponder",
          "!Arrays.equals(integrityIds, getIntegrityIds(copies))",
          "false")),
  EXPIRY_NOTICE(
      "CheckpointTest#copyToldOfOneExpiryIsUnavailableUntilItHasReseededFromThatPeer",
      new Patch("replication/copy/ShardCopy", "!reseed.hasExpiryNotice()", "true")),
  MERGE_SOURCE_VOTES(
      "LateWriteTest#readRepairFromASinceLostDiskIsRefused",
      new Patch("replication/quorum/QuorumReplica", "copy.getVote()::voidsVote", "_ -> false")),
  CHANGE_CONFIRMATION(
      "UnsavedChangeTest#deletionThatAFilterRejectedSurvivesTheLossOfItsCopy",
      Patch.NO_CHANGE_CONFIRMATION),
  ERASURE(
      "DiskFaultTest#purgeErasesBodiesTermsAndTheIdFromEveryFile",
      new Patch(
          "storage/erasure/ChainEraser",
          "writer.writeZeros(record.getPayloadPosition(), record.endPosition());",
          ""));

  /** Replaces the only occurrence of {@code text} in a source file below {@code io/purgedb}. */
  record Patch(String sourceName, String text, String replacement) {
    /** Both the scans of orders and the change feed depend on the confirmation. */
    static final Patch NO_CHANGE_CONFIRMATION =
        new Patch(
            "shard/ShardResponder", "evaluator.requiresSavedState(request.parameters())", "false");
  }

  final String testName;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is unmodifiable.
  final List<Patch> patches;

  RemovedRule(String testName, Patch... patches) {
    this.testName = testName;
    this.patches = List.of(patches);
  }
}
