# A remounted directory returns an unsaved match

**Found by** a model that read the merge path, and shown in the simulator.

**Symptom.** One directory held an unacknowledged matching write. Its node recovered on an empty mount point, and the order became `erased`. After the remount the match spread.

**Cause.** The order searches the successor of the copy, and recovery merges the leaves of the former one, which may hold the last instance of a saved change.

**Still open.** The receipt lists the directory in `unerased_disks`.

**Failed attempt, reverted.** In a database with a fence, a copy whose peers knew a later incarnation was discarded and fetched again, provided that both peers reported no loss and none was ever accepted.
That [lost saved writes and purges](N111-discarded-copy-loses-saved-changes.md), which is worse than this bug, and [left a node on a full disk without its copy](N112-discarded-copy-cannot-be-fetched.md).
Its first version also dropped the new, empty copy, without end.

**Tests.** `LateWriteTest.unsavedMatchOnARemountedDirectoryStaysErased` and `remountAfterAnAcceptedLossReturnsOnlySavedWrites` are expected to fail.
