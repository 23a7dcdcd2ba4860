# A remounted directory returns an unsaved match

**Found by** a model that read the merge path, and shown in the simulator.

**Symptom.** One directory held an unacknowledged matching write. Its node recovered on an empty mount point, and the order became `erased`. After the remount the match spread.

**Cause.** The order searches the successor of the copy, and recovery merges the leaves of the former one, which may hold the last instance of a saved change.

**Fix.** A copy that learns of a later incarnation of itself stores its fence number, and the sequence through which both peers had its changes. Once it serves, its node searches the later changes
and purges the leaves that match an order which the directory missed, and whose fence number precedes that order. The rules of [the order's own search](N38-late-purge-removes-saved-document.md) apply. The search resumes after a restart.

**What remains.** The match is served until the search reaches it, which starts within a second of the recovery. It stays if the order had `leaves_only`, if the database was restored since, or if it replaced a saved leaf.
The final receipt does not list the purge, but it lists the directory in `unerased_disks`. Searching before the peers merge the copy was rejected: the search reads entries from a quorum of other shards, whose recovery may need this node.

**Cost** (reasoned, not measured). One more attribute of a copy. After a remount that missed an order, one test against the entries for each document that changed meanwhile.

**Failed attempt, reverted.** In a database with a fence, a copy whose peers knew a later incarnation was discarded and fetched again, provided that both peers reported no loss and none was ever accepted.
That [lost saved writes and purges](N111-discarded-copy-loses-saved-changes.md), which is worse than this bug, and [left a node on a full disk without its copy](N112-discarded-copy-cannot-be-fetched.md).
Its first version also dropped the new, empty copy, without end.

**Tests.** `LateWriteTest.unsavedMatchOnARemountedDirectoryStaysErased` and `remountAfterAnAcceptedLossReturnsOnlySavedWrites`, and `OpenOrderBugTest.searchOfARemountedDirectoryRetainsEveryMatchFromAfterTheOrder`, which has the time before the search as an expected failure.

**Replaced in 0.5.0.** The search is gone. A recovering copy [takes the rules and tests its own leaves](../rules-between-copies.md) before it pulls documents or serves, so the match is never returned:
`RuleSyncTest.remountedDirectoryFormsNoQuorumForAMatchThatTheThirdCopyHoldsToo`. After a `leaves_only` order has erased its selector, nothing is left to test against.
The copy could only drop every leaf that both peers lack, which is the failed attempt above: it cannot tell an unsaved match from the last instance of a saved write.
`LateWriteTest.expectedFailureRemountedDirectoryReturnsNoMatchOfAnErasedLeavesOnlyOrder` shows it. The other tests that this file names for the search were removed with it, except for the two of `LateWriteTest`.
