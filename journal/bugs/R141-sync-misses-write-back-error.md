# R141: the eraser could save its progress after a failed write-back

**Found by** a reading of the code by a model. It was not seen on a real device.

**Symptom.** A purged body could stay in a file although the eraser's checkpoint had passed it.

**Cause.** The eraser and the wiper sync a segment through one descriptor, and Linux reports a write-back error to only one of them. The other could commit its progress before the first had stopped the node.

**Fix.** A sync also fails if an earlier or overlapping sync of its file failed (`SyncOutcomes`).

**Cost.** A sync waits for the others of its file. Commits have their own descriptor, and do not.

**Test.** `ReopeningFileSystemTest.syncReportsTheErrorThatAnotherSyncOfItsFileReceived`. It does not overlap the two syncs.
