# A remounted directory returned an unsaved match

**Found by** a model that read the merge path, and shown in the simulator.

**Symptom.** One directory held an unacknowledged matching write. Its node recovered on an empty mount point, and the order became `erased`. After the remount the match spread.

**Cause.** The order searched the successor of the copy, and recovery merged the leaves of the former one.

**Fix.** In a database with a fence, a copy whose peers know a later incarnation is dropped, and recovers like an empty disk. That happens only once both peers have answered, are active and have lost nothing,
so that they hold every saved change.

**What remains.** After `accept-loss`, or while a peer has lost state too, the former copy may hold the last instance of a saved write. It is then merged, with its unsaved leaves. Each copy records an accepted loss,
and a recovering copy inherits the record. A copy that last recovered under 0.3.0 or earlier is merged too, because those releases recorded none.

**Failed attempt.** The first version also dropped the new, empty copy, without end.

**Cost** (reasoned, not measured). Such a remount copies the whole shard instead of its changes. Two more bytes in a shard attribute, and in the response to an incarnation request.

**Tests.** `LateWriteTest.unsavedMatchOnARemountedDirectoryStaysErased`. `remountAfterAnAcceptedLossReturnsOnlySavedWrites` shows that the last instance survives, and the remainder as an expected failure.
