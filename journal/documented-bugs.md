# The bugs that release 0.5.0 documented

The manual and the journal of 0.5.0 recorded 134 defects, limits and suspicions. In 0.6.0, 38 are fixed, 35 are open, 22 have no possible fix,
19 need only speed, 7 are no defect, 6 were not reproduced, and 7 are unverified.
A model that did not write the arguments for "no fix possible" reviewed them by reading, and [rejected some](#rejected-arguments); those rows count as open.

A partly fixed row has the state of its remainder. An id recurs if its bug has several symptoms, and links to its journal entry. † marks an expected failure.

| Id | Symptom | State | Test |
|---|---|---|---|
| [K5](bugs/K5-witness-rolls-back-with-data.md) | Snapshots of every machine serve purged documents | **no fix possible** | `RollbackWitnessTest.expectedFailurePurgeOutlastsSnapshotsOfEveryMachine`† |
| [K6](bugs/K6-removed-nodes-remain-a-quorum.md) | Lost nodes that still run acknowledge writes | **no fix possible** for a majority of the voters; fixed for other pairs | `FenceTest.expectedFailureDeclaredMajorityOfTheVotersHasNoLease`†, `removalThatOverlapsADeclarationWaitsForTheLease`, `pairHasNoLeaseOnceItsSecondDeclarationIsPermitted` |
| [G3](bugs/G3-rxdb-repeats-a-refused-write.md) | RxDB without the helper stores an erased record again | **no fix possible** for an offline device or a `_purge`; fixed for a release | `devices.test.js`: "a release is refused while an unmodified RxDB repeats a refused write" |
| [K7](bugs/K7-backup-before-an-erased-selector.md) | A match of an erased `leaves_only` order returns | **no fix possible** for devices and remounts; fixed for backups | `SuppressionTest.expectedFailureErasedLeavesOnlyOrderRefusesABranchOfADocumentThatWasNoTarget`† |
| [L9](bugs/L9-short-history-bypasses-purge.md) | The helper deletes a document created under a purged id | **fixed** | `pouchdb-purges.test.js`: "keeps a document that it created under a purged id" |
| [J1](bugs/D29-rxdb-keeps-named-revision-after-restore.md) | The RxDB helper removes a re-created document after a restore | **fixed** | `rxdb-purges.test.js`: "keeps a document that was created again" |
| [J2](bugs/J2-forced-promotion-without-fence.md) | A forced promotion lacks writes, purges and holds | **no fix possible** while the primary is unreachable; otherwise fixed | `HandoverTest.forcedPromotionWithoutThePrimaryServesNoPurgedDocument`† |
| [N381](bugs/N381-undetected-metadata-fork.md) | Voters on older directories apply older metadata | **no fix possible**, as K5; a restart no longer forgets a fork | `MetadataForkTest.refusalOutlastsARestartWhileTheDivergedNodeIsDown`, `expectedFailureVotersOnFormerDirectoriesDoNotApplyRevokedRights`† |
| [J3](bugs/D110-repeated-order-removes-later-records.md) | A device pushes a superseded match after a restore elsewhere | **fixed** | `LaterOrderRestoreTest.restoreWithoutTheFormerDatabaseRefusesOnlyTheSupersededMatches` |
| [N410](bugs/N410-keep-returns-purged-content.md) | `restore --keep` stores purged content | **open** ([argument rejected](#rejected-arguments)) | `TimelinesTest.purgeOfAReplicatedRevisionIsNoConflictWithAStemmedBackup`† |
| [N1](bugs/N1-erased-id-returns-from-other-cluster.md) | Another cluster's backup returns an id purged before 0.5.0 | **fixed**: the restore lists it as a conflict | `RestoreTimelineTest.purgeAndCreationBeforeTheUpgradeOfTwoClustersAreAConflict` |
| [N210](bugs/N210-repeated-purge-spares-unsaved-child.md) | An unsaved sibling survives the repetition of a purge of 0.3.0 | **no fix possible** | `RandomPurgeHistoryTest.unsavedChildOfAnEarlierReleasesPurgeNeedsAPurgeOfAllRevisions`† |
| [J4](bugs/J4-earlier-orders-do-not-stand.md) | Orders from before 0.5.0 do not stand | **no fix possible** | |
| [L14](bugs/L14-unsaved-edit-appears-and-vanishes.md) | An unsaved edit appears and vanishes after a failed purge | **open** for queries; fixed for reads | `TwoPhasePurgeTest.expectedFailureFeedListsNoLeafThatAnInterruptedSecondPhaseRemoves`†, `readReturnsNoLeafThatAnInterruptedSecondPhaseMayRemove` |
| [K4](bugs/K4-undetected-damage.md) | An unnoticed bit flip and a lost disk lose a write | **no fix possible**, but the scrubber now continues after a restart | `OperatorMistakeTest.unnoticedBitFlipAndALaterDiskLossRefuseService`, `ScrubberTest.passContinuesAfterARestartAndThenBeginsAgain` |
| [N123](bugs/N123-failed-mapped-read.md) | A transient read error on all copies discards a record | **fixed** | `TransientReadErrorTest.errorOnAllCopiesOfARecordDiscardsNothing` |
| [J5](bugs/J5-backup-destroys-ambiguous-version.md) | A repository backup destroys a possibly purged version | **fixed** | `RepositoryBackupTest.ambiguousVersionStaysUntilTheOperatorDecides` |
| [J6](bugs/J6-hold-counts-documents-that-an-order-purges.md) | A change that began before a legal hold takes effect | **open** | `LateWriteTest.expectedFailureUnsavedChangeSparesADocumentThatALaterHoldCounts`† |
| [N9](bugs/N9-directory-replaced-before-upgrade.md) | A receipt omits a directory that was replaced under 0.2.0 | **no fix possible** | `ReplacedDirectoryTest.receiptNamesNoDirectoryOfRelease020WhichRecordedNone` |
| [P37, N37](bugs/P37-stalled-order-retains-purged-ids.md) | An unfinished order's selector keeps a purged id | **open** for ranges, patterns and with a standby; N37 is fixed | `OrderEvidenceTest.expectedFailureStalledLeavesOnlyOrderRetainsNoPurgedIdInARange`†, `orderWaitsForALeavesOnlyOrderWhoseSelectorNamesItsId` |
| [E1](bugs/E1-restored-receipt-lacks-its-purge.md) | An old backup restores a false `erased` receipt | **fixed** | `UnnumberedBackupTest.orderThatWasSavedDuringTheBackupFails` |
| [J7](bugs/J7-unknown-file-system-counts-as-erased.md) | A receipt trusts an unknown file system | **fixed** | `OverwriteSupportTest.detectsFileSystemsThatKeepOverwrittenData` |
| [K20](bugs/K20-find-misses-or-repeats-document.md) | An update cuts off a large sorted `_find` | **open** on a full disk or with a deep `skip`; otherwise fixed | `StreamedFindTest.expectedFailureResultIsCompleteIfADocumentMovesWhileTheSpoolIsFull`† |
| [J8](bugs/J8-feed-omits-change-after-release.md) | A feed never repeats a change that a hold blocked | **fixed** | `ReleasedHoldFeedTest` |
| [W7](bugs/W7-copies-keep-different-bodies.md) | Copies from before stamps keep different bodies | **fixed** by `verify` | `VerificationTest.replacesABodyThatDiffersByThatOfTheOtherTwoCopies` |
| [N241](bugs/N241-second-push-session-skips-edits.md) | A live push skips edits if a proxy hides `GET /` | **no fix possible** | |
| [J9](bugs/import-dump-formats.md) | An earlier `import` stored a dump as one document | **no fix possible** for stored data | |
| [N233](bugs/N233-erase-skips-invisible-id.md) | `verify-receipt` skips a row of invisible characters | **fixed** | `VerifyReceiptCommandTest.refusesARowOfOnlyInvisibleCharacters` |
| [J10](bugs/D8-rejoin-loses-records.md) | A stemmed ancestor is a false conflict after a rejoin | **fixed** | `HandoverTest.leafThatMayBeAStemmedAncestorWaitsForTheOperator` |
| [G17](bugs/G17-index-bytes-omits-spare-files.md) | `index_bytes` omits spare files | **fixed** | `FileReuseTest.diskSizeIncludesSpareFiles` |
| [J11](bugs/J11-selectors-differ-from-couchdb.md) | Empty operands and `1.0` in `$all` differ from CouchDB | **open**, because a fix would silently change the results that 0.5.0 documents | `SelectorTest.expectedFailureEmptyObjectAndDecimalOperandsMatchNoInteger`† |
| [J12](bugs/J12-manual-contradicts-the-system.md) | The manual is wrong about backups after a `reshard` | **fixed** | `RepositoryTest.purgesAfterAReshardReachEarlierBackupsWhichStayRestorable` |
| [U12](bugs/U12-three-reported-leads.md) | A purge during a restore gets the error name `overloaded` | **fixed** | `DocumentRoutesTest.spentRetryBudgetHasTheDocumentedErrorName` |
| [K22](bugs/K22-hash-key-confirms-guesses.md) | The hash key confirms a guessed id or value | **open** ([argument rejected](#rejected-arguments)) | `OpenEditBugTest.registryAndHashKeyConfirmOnlyAPurgedId`† |
| [J13](bugs/J13-purged-text-stays-until-the-deadline.md) | A text index keeps purged text until the deadline | **speed** for large indexes; fixed for small ones | `FileReuseTest.erasesPurgedTermOfASmallIndexLongBeforeTheDeadline` |
| [N331](bugs/N331-removed-node-retains-databases.md) | A stopped, removed node keeps names and hash keys | **no fix possible** | `MetadataErasureTest.nodeThatMissedItsRemovalRetainsNoDatabaseOnceItRuns`, `expectedFailureRemovedNodeThatIsCutOffRetainsNoDatabase`† |
| [J14](bugs/J14-find-duration-counts-other-partitions.md) | The duration of `_find` reveals other partitions | **fixed** | `PartitionIndexTest.pagesExamineOnlyThePartition` |
| [N511](bugs/N511-counts-reveal-blocked-documents.md) | Counts and scores include blocked documents | fixed; `doc_count` only in 0.7.0 | `NoninterferenceTest.blockedDocumentChangesNoDocumentCount`, `blockedDocumentsChangeNoResponse` |
| [J15](bugs/J15-cached-token-outlasts-its-key.md) | A JWT outlasts its key and its roles | **no fix possible** for polling and roles; the cache is fixed | `TokenVerifierTest.cachedTokensEndWithTheirKey` |
| [J16](bugs/J17-access-log-queue-is-unbounded.md) | The access log omits orders, and loses 100 ms in a crash | **open** for the crash; orders are fixed | `AccessLogWriterTest.expectedFailureAppendedEntrySurvivesACrashBeforeTheNextFlush`†, `OrderAccessLogTest.searchByIdListsOrdersTheirPreviewsAndIdStates` |
| [J17](bugs/J17-access-log-queue-is-unbounded.md) | An unwritable access log fills the heap | **fixed** | `AccessLogWriterTest.unwritableLogDropsTheEntriesAboveItsBoundAndAddsAGap` |
| [K23](bugs/K23-connections-purge-audit-and-logout.md) | Several accounts take all connections | **fixed** | `ConnectionTableTest.severalAccountsTogetherExcludeNoOther` |
| [G11](fair-shares.md) | A user has a fair share in each database | **speed** | |
| [J18](bugs/leases-after-suspend.md) | A pause that the clocks miss extends a lease | fixed for `_security` in 0.7.0; **open** for users and settings | `LeaseFenceTest`, `FencedResponseTest`, `StaleCacheTest.expectedFailureLeaseExpiresDuringAPauseThatTheClockOmits`†, `AuthorizerTest.expectedFailureChangedUserIsRefusedAfterAPauseThatTheClockOmits`† |
| [J19](bugs/R15-pouchdb-views-keep-purged-rows.md) | PouchDB keeps purged ids and bodies | **fixed** with `indexeddb` | `pouchdb-purges.test.js`: "retains no purged id or key in its views and its log of purges" |
| [J20](bugs/C12-searches-collapse-in-overload.md) | Global searches collapse in an overload | **open** during a heal; otherwise fixed | `QueryOverloadTest.expectedFailureOverloadDuringAHealCostsOnlyTheCapacityOfThatZone`†, `overloadCostsOnlyTheExcess` |
| [J21](bugs/C1-order-stays-saved-after-reshard.md) | Orders stay `saved` after a restore and a `reshard` | **fixed** | `SplitPartitionRuleTest.ordersStandAndFinishAfterARestoreAndARecreation` |
| [J22](bugs/J22-restore-fails-other-purges.md) | A restore fails the purges of other databases | **fixed** in the simulator | `RestoreBandwidthTest.purgesSucceedDuringARestore` |
| [N123](bugs/N123-failed-mapped-read.md) | An unreadable sector stops a node without intact peers | **fixed** up to 64 bad blocks | `TransientReadErrorTest.nodeWithABadSectorKeepsTheQuorumUntilItsPeerReturns` |
| [N121](bugs/N121-upgraded-full-disk-misses-purges.md) | A large purge waits on a disk that was full at the upgrade | **open** after failed attempts | `FullDiskStoreTest.admitsASmallRewriteOfAPurgeWhileNoReadySpaceHoldsTheLargestRecord`† |
| [N153](bugs/N153-upgraded-full-disk-refuses-orders.md) | Orders stop on such a disk | **open** after failed attempts | `FullDiskStoreTest.admitsSmallOrderRecordsAfterAStartWithoutSpaceForTheLargestRecord`† |
| [F1, N77](bugs/F1-compaction-exhausts-ready-space.md) | Purges stall on a full disk | **fixed**, but they may wait for a compaction | `FullDiskStoreTest.reclaimsReadySpaceBehindManySmallLiveRecords`, `writesThatPrecedeAFailedAllocationLeaveSpaceToRewriteTheLargestRecord` |
| [N62](bugs/N62-scans-fail-with-full-peer.md) | Scans get 503 with one peer down and one full | **open** | `UnsavedChangeTest.feedListsASavedChangeThatNoPeerAcknowledgedOrCanStore`† |
| [N81](bugs/N81-reads-need-repair-space.md) | Reads get 503 once their repairs do not fit | **open** for the latest writes; otherwise fixed | `DiskReserveTest.readSucceedsIfItsRepairExceedsTheReserve`†, `readOfAnAcknowledgedStateNeedsNoRepairSpace` |
| [J23, N126](bugs/J23-restarts-renew-the-minute-for-chunks.md) | Selector orders stay `saved` for minutes | **speed** under load; fixed for restarts | `OrderGracePeriodTest.restartOfACopyDoesNotRestartTheGracePeriod`, `expectedFailureRestartsUnderChangingAttachmentsDoNotRestartTheGracePeriod`† |
| [N412](bugs/N412-emptied-move-target-counts-as-lost.md) | An emptied target of a move counts as lost | **fixed** | `MoveTest.emptiedTargetIsNoLossAfterARebootOfTheSource` |
| [N411, N230, N350, N351](bugs/N350-refused-copies-count-as-lost.md) | Intact copies count as lost | **open** for N230 and N350 after a reboot; the others are fixed | `NewDatabaseRecoveryTest.expectedFailureDatabaseCreatedDuringARebootOfBothMountPointsServesAfterTheRemount`†, `expectedFailureDatabaseThatRebootedMountPointsRefusedServesAfterTheRemount`†, `RollbackWitnessTest.witnessThatReturnsAfterARestartDoesNotAccuseARecoveredCopy` |
| [G3](bugs/G3-rxdb-repeats-a-refused-write.md) | RxDB without the helper repeats a refused write | **open** after a failed attempt | `devices.test.js`: "expected failure G3"† |
| [L9](bugs/L9-short-history-bypasses-purge.md) | A valid edit with a short history gets 403 | **no fix possible** | `EditRulesTest.acceptsAShortHistoryOfARecreatedDocument`† |
| [N12](bugs/N12-import-refuses-recreated-document.md) | `import` refuses a re-created document | **open** | `EditRulesTest.retainedRegistryAcceptsTheExportOfARecreatedDocument`† |
| [K21](bugs/K21-legitimate-branch-gets-403.md) | A valid conflict gets 403 after a release | **open** | `SuppressionTest.expectedFailureEditOfARevisionThatWasSupersededAfterTheOrderIsStored`† |
| [N220](bugs/N220-old-purge-refuses-conflict.md) | An edit of an old conflict gets 403 | **no fix possible** | `RandomPurgeHistoryTest.expectedFailureConflictWithAnEditOfAnEarlierReleaseIsAdmitted`† |
| [N333](bugs/N333-replicated-user-cannot-log-in.md) | A migrated user with a deleted conflict gets 401 | **open** | `AuthenticatorTest.expectedFailureMigratedUserLogsInAfterTwoConcurrentDeletions`† |
| [H32](bugs/H32-couchdb-pull-stops.md) | A purge ends the job of CouchDB's replicator | **no fix possible** | `couchdb.test.js`: "expected failure: a pull skips a document"† |
| [O4](bugs/O4-pull-fails-after-concurrent-change.md) | A PouchDB pull fails if an attachment changes | **open** ([argument rejected](#rejected-arguments)) | `replication.test.js`: "expected failure O4"† |
| [N341](bugs/N341-sorted-find-with-skip-loses-rows.md) | A sorted `_find` with `skip` gets 503 | **fixed** | `FindRoutesTest.deepSkipOmitsExactlyThatManyDocuments` |
| [P76](bugs/P76-backlog-is-gone-after-moves.md) | A purge consumer gets 410 | **fixed** | `PurgeFeedTest.backlogSurvivesTheLossOfEveryNodeInTurn`, `moveWaitsForTheBacklogWhileTheMovesOfLostCopiesAreQueued` |
| [N133](bugs/N133-feed-waits-for-inherited-registry.md) | A new consumer gets 503 after a re-creation | **fixed** | `PurgeFeedTest.newConsumerDoesNotWaitForAnUnconfirmedInheritedRegistry` |
| [N202](bugs/N202-slow-links-refuse-metadata-changes.md) | Slow links fail metadata changes | **open** | `SlowVoterTest.electionOverSlowLinksFailsNoMetadataChange`† |
| [K16](bugs/K16-large-documents-without-reservation.md) | A first batch exceeds its memory reservation | **open** | `LargeDocumentMemoryTest.expectedFailureFirstBatchOfChangesFitsItsReservation`† |
| [K16](bugs/K16-registry-filters-and-metadata-grow.md) | The heap grows with each purged id and order | **open** | `ColdRegistryTest.expectedFailureFilterMemoryIsIndependentOfThePurgeCount`† |
| [U10](bugs/U10-expensive-requests.md) | A selector takes 100 million steps for a document | **open**, but it can now be cancelled | `SelectorCostTest.matchEndsOrIsRefusedWithinALinearNumberOfElementReads`† |
| [K13](bugs/K13-scenarios-with-little-cpu.md) | `topology` and `faults` fail on 2 cores | **open**, with a test outside CI | `KnownLoadIssueTest.expectedFailureScenarioPassesOnTwoCores`† |
| [K14](bugs/K14-stalls-under-load.md) | 3,000 large reads make other reads fail as overloaded | **speed**, and not run again | |
| [H7](bugs/H7-oversized-fetch.md) | A document above 1 GiB cannot be transferred | **fixed** for new documents, by a limit | `EditRulesTest.refusesAReplicatedRevisionOnceTheHistoriesApproachTheMessageLimit` |
| [N356, N353](bugs/N356-free-space-poll-needs-descriptor.md) | Exhausted descriptors stop a node or rebuild an index | **fixed** | `DescriptorWaitTest.fileOperationsWaitForAFreeDescriptor`, `OpenFileCountTest.reopenAtTheDescriptorLimitRebuildsNoIndex` |
| [N170](bugs/N170-position-commit-stops-full-voters.md) | Full disks on most voters block the metadata | **open** without a reserve (M214); otherwise fixed | `RaftMetadataServiceTest.votersWithoutAReserveElectALeaderAfterARebootOnFullDisks`†, `votersElectALeaderAfterRebootsOnFullDisks` |
| [J24](bugs/J24-map-failure-fails-the-view.md) | One document beyond a limit fails its view | **open** | `OpenViewBugsTest.expectedFailureViewAnswersAlthoughADocumentExceedsALimit`† |
| [J25, U9](bugs/U9-exhausted-resources-block-remedies.md) | View sources exhaust the metadata | **open** | `MetadataLimitsTest.expectedFailureEqualViewsOfManyDatabasesFit`† |
| [J26](bugs/J26-undecided-order-blocks-matches.md) | An undecided order blocks its matches | **open** | `OrderProtocolTest.expectedFailureUndecidedOrderAnswersAMatchWhileAnotherShardIsUnavailable`† |
| [U12](bugs/U12-three-reported-leads.md) | An order fails a long, unrelated upload | **open** if the upload stalls; otherwise fixed | `UploadRuleTest.expectedFailureStalledUploadOutlastsTheAuditOfAnUnrelatedOrder`†, `slowUploadOutlastsTheAuditOfAnUnrelatedOrder` |
| [N343, N362](bugs/N362-longpoll-stays-on-paused-node.md) | The Node.js client stays on a paused node | **fixed** | `routing.test.js`: "a read that waits for a paused node", "a continuous feed fails after a long pause of its node" |
| [J27](where-the-time-goes.md) | Read p99 misses 50 ms on sixty nodes | **speed** | |
| [K12](bugs/J12-manual-contradicts-the-system.md) | Read p99 misses 50 ms at the start of a split | **speed** for single seconds; three runs met it from the split on | |
| [J28](cold-data.md) | `cold` misses its limits on 5M documents | **speed** | `KnownLoadIssueTest.expectedFailureScenarioMeetsItsLatencyLimits`† |
| [K14](bugs/K14-stalls-under-load.md) | Writes and searches stall when a node fails or returns | **speed** | |
| [J29](failover-headroom.md) | `slow-node` and `overload` miss their limits | **speed** | |
| [J30](restart-latency.md) | Requests through a restarted node are slow | **speed** | |
| [K10](bugs/K10-erasure-on-slow-disks.md) | Slow disks erase bodies later than 10 s | **open** | `ErasureBackpressureTest.oneSlowDiskRefusesNoPurgeAndErasesLater`† |
| [U10](bugs/U10-expensive-requests.md) | The purge of 100,000 revisions stalls reads | **speed** | `LargeEditCostTest.expectedFailurePurgeOfALongHistoryRunsInShortTasks`† |
| [K16](metadata-deltas.md) | 10,000 databases delay reads by a second | **speed** | `MetadataLimitsTest.expectedFailureBytesWrittenPerCreationAreIndependentOfTheDatabaseCount`† |
| [J31](backup-repository.md) | Backup and restore raise read p99 above 50 ms | **speed** | |
| [J32](partition-feeds.md) | A node's death under many feeds delays deliveries | **speed**, with 100,000 feeds not measured; met with 17,400 | |
| [J33](standby.md) | Standby lag exceeds 5 s | **speed** | |
| [J34](write-tail.md) | Search p99 misses 50 ms at 70% load | **speed** | |
| [N402](bugs/N402-order-omits-a-purged-id-from-the-feed.md) | A resumed order omits ids from the purge feed | **fixed** | `FeedIdRetentionTest.submissionThatIsInterruptedOnceItsOrderIsStoredDeliversIdsWithoutARevision`, `PurgeFeedTest.resumedOrderDeliversIdsWithoutARevision` |
| [K10](bugs/K10-erasure-on-slow-disks.md) | The expected failure for one slow disk became a pass | **open**, with the expected failure restored | `ErasureBackpressureTest.oneSlowDiskRefusesNoPurgeAndErasesLater`† |
| [K7](bugs/K7-backup-before-an-erased-selector.md) | A test asserted that the match returns | **no fix possible**, with the expected failure restored | `SuppressionTest.expectedFailureErasedLeavesOnlyOrderRefusesABranchOfADocumentThatWasNoTarget`† |
| [K22](bugs/K22-hash-key-confirms-guesses.md) | A test asserted the leak | **open** ([argument rejected](#rejected-arguments)), with the expected failure restored | `OpenEditBugTest.registryAndHashKeyConfirmOnlyAPurgedId`† |
| [K5, K6, N381, N331, N9](rollback-witnesses.md) | Each lost its expected failure | **no fix possible**, as above; all but N9 have one again |  |
| [P83, N316](overlapping-requests.md) | A creation that overlaps a purge gets 201 | **no fix possible** | `StalledUploadTest.creationThatOverlapsAPurgeFollowsIt`, `pipelinedCreationThatOverlapsAPurgeFollowsIt` |
| [K11](bugs/K11-expired-copy-serves.md) | An expired copy serves after a round with one peer | **no defect** | `CheckpointTest.copyThatBothPeersExpiredServesEverySavedChangeAfterARoundWithOne` |
| [J35](bugs/leases-after-suspend.md) | Revocation and fencing depend on clocks | fixed for `_security` in 0.7.0; **open** for users | `LeaseFenceTest`, `FencedResponseTest`, `AuthorizerTest.expectedFailureChangedUserIsRefusedAfterAPauseThatTheClockOmits`† |
| [K20](bugs/K20-find-misses-or-repeats-document.md) | `_find` misses or repeats a moved document between pages | **no fix possible** | `FindPagingTest.matchThatKeepsItsSortKeyIsReturnedExactlyOnce` |
| [N64](bugs/N64-purge-sequence-decreases-after-failover.md) | `purge_seq` has no order | **no defect**, because the value is opaque in CouchDB too | `ChangeFeedTest.purgeTokenDoesNotRepeatAfterAReboot` |
| [J36](bugs/K20-find-misses-or-repeats-document.md) | An update moves a search hit across a bookmark | **no fix possible** | `RankedSearchTest.pagesVisitEachUnchangedMatchOnceWhileTheStatisticsChange` |
| [F2, F3](bugs/F2-saved-order-at-the-upgrade.md) | A `reshard`, an upgrade or a full disk fails an order | **fixed** for `reshard`; the others still fail it with an error | `ReshardedOrderTest.reshardFailsNoOrder`, `LegacyOrderTest.savedOrderFailsWithAnUnacknowledgedMatch` |
| [N500](bugs/N500-second-reshard-purges-held-documents.md) | A second `reshard` purged held documents | **fixed** | `ReshardTest.secondReshardKeepsRetainedTargets` |
| [N401](bugs/N401-standing-order-forbids-deletions.md) | A standing order admits a deletion without content | **no defect** | `RuleAdmissionTest.selectorOfAnAbsentMemberForbidsNoOrdinaryDeletion` |
| [K12, K14](failover-headroom.md) | Five scenarios lost their expected failures | **speed**, and these are not restored | |
| [J37](bugs/J37-J40-weakened-tests.md) | The history checker permits changed documents anywhere | **no defect** | |
| [J38](bugs/J37-J40-weakened-tests.md) | Two cases of `DiskFaultTest` load the full history | **no defect** | `DiskFaultTest.changeFeedSkipsNoWriteWhenItsCopyIsRepairedDuringTheQuery` |
| [J39](bugs/J37-J40-weakened-tests.md) | No test required the standby's lag metric | **fixed** | the scenario `regions` |
| [J40](bugs/J37-J40-weakened-tests.md) | Four scenarios run in CI with `--report-only` | **speed**, because CI checks no latency | |
| [J41](fault-tests.md) | No fault round followed the last fixes | **unverified** | |
| [J42](bugs/J42-unverified-late-fixes.md) | The last fixes had no independent check | **unverified** | `StandbyTest.copyThatMissedAForcedPromotionDropsNoLaterUpdate` |
| [J43](where-the-time-goes.md) | `verify` did not finish on sixty nodes | **not reproduced**, because it finished in a later run | |
| [N510](bugs/N510-state-between-function-calls.md) | The isolation of calls depends on GraalJS's internals | **no defect** while these tests pass | `ScriptProcessPoolTest.keepsNoAssignedValueBetweenDocuments`, `keepsNoSideEffectBetweenDocuments` |
| [J44](bugs/J44-refused-upload-outlasts-erased.md) | Bytes of a refused upload outlast `erased` | **fixed** | `UploadRuleTest.chunkThatACopyFetchesDuringTheAuditIsNotStored` |
| [J45](bugs/N412-emptied-move-target-counts-as-lost.md) | One seed left a shard unavailable | **not reproduced** in 2,000 seeds | |
| [J46](bugs/J46-timeout-after-a-reboot-of-all-nodes.md) | One run timed out after a reboot of all nodes | **not reproduced** | |
| [J47](bugs/J47-random-runs-miss-mutations.md) | The random simulation misses 8 of 14 mutations | **unverified**, because only scripts cover them | |
| [W7](bugs/W7-copies-keep-different-bodies.md) | Two gaps of the stamp protocol had no test | **fixed** | `OpenEditBugTest.copyWithAHigherStampDoesNotAcknowledgeARepair`, `delayedProposalOfALostDiskDoesNotReplaceTheSavedBody` |
| [N190, N293, N390](ancestry-bound.md) | Stemmed ancestors of purged revisions return | **fixed** | `RandomPurgeHistoryTest.coversOfAnEarlierReleaseHideNoStemmedAncestor`, `restoreByAnEarlierReleaseAdmitsNoAncestorOfAPurgedStemmedRevision`, `secondRestoreReturnsNoAncestorOfAPurgedRevision` |
| [U3](bugs/U3-aborted-history-lacks-revisions.md) | One recording lacked 8 saved revisions | **not reproduced** | |
| [U4, U8, K24](bugs/U8-untried-upgrade-and-disk-faults.md) | Failed mounts in a cut-over, and upgrades during faults | **not reproduced** | `MoveTest.diskLossBeforeTheCutOverIsNoLossOfTheTarget` |
| [J48](bugs/J48-J49-unexplained-failures-and-unchecked-searches.md) | Healthy runs had failed requests | **not reproduced** in one light run | |
| [J49](bugs/J48-J49-unexplained-failures-and-unchecked-searches.md) | The load generator does not check large search results | **unverified**, because the generator is unchanged | `SearchHitOrderTest.pageIsCompleteAndSortedByItsDocumentsDuringUpdates` |
| [J50](test-reliability.md) | CI skips the device and load tests | **unverified** | |
| [J51](bugs/J51-earlier-release-keeps-its-connections.md) | An earlier release keeps its connections through a raise | **fixed** | `TcpTransportTest.raiseOfTheFeatureLevelDisconnectsOnlyNodesOfAnEarlierRelease` |
| [K17](bugs/K17-voter-change-needs-every-new-voter.md) | Raft's `takeSnapshot` fails | **no defect**, because no code calls it | |
| [J52](backup-repository.md) | A repository holds about 25M versions for each shard | **unverified** above 2M documents | |
| [J53](bugs/J53-long-array-stalls-reads.md) | The rule test of a long array stalls reads | **speed** | |
| [K2](bugs/K2-shared-flush.md) | The flush for old ext4 never ran on an affected kernel | **unverified** | `CommitQueueTest.syncsEachFileAfterAllWriteBacksAndBeforeAnyCompletion` |

## Rejected arguments

None of these fixes was built for 0.6.0. Release 0.7.0 has those of N410, D318 and D156 as [tree markers](tree-markers.md).

| Id | What holds | The fix that the argument omits or declines |
|---|---|---|
| N410 | A tree from before 0.5.0 has no evidence, nor has a device without the root | Keep a hash of the root in each stemmed leaf. The device of the expected failure has that root |
| K22 | A backup that alone restores the refusals also confirms guesses | Encrypt the hash key with an optional secret that is in no data directory or backup |
| O4 | A purged attachment must not be served | Keep a replaced or removed attachment that no purge covers for a minute. CouchDB keeps it until a compaction |
| J18, J35 | Fencing a node that is cut off needs a clock | A revocation needs none if each request carries the version of the rights that it passed, and copies refuse an older one. Requests without a quorum would take a round trip |
| [D260](bugs/D260-kept-root-identity.md) | Stored leaves and backups do not relate a stemmed ancestor to its branch | Let each leaf inherit a hash of its branch's first revision. That decides the expected failure, but not a later fork |
| [D318](bugs/D318-document-kept-by-earlier-release.md) | A purge by 0.5.0, or of a stemmed tree, leaves no evidence | The kept root is a function of the content. Record its hash at the purge, and recompute it in the restore |
| [D156](bugs/D156-rxdb-removes-unanswered-creation.md) | The purge state is equal whichever client created the document | Send a random token with each creation, and record its hash at the purge |
