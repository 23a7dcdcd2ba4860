# E7: a leaving node on a failed mount confirmed the erasure of its real disk

**Found by** an independent test of topology changes, run by a model.

**Symptom.** A receipt said `erased` with no unerased disk, while the removed node's disk held the bodies.

**Cause.** A replaced directory was inferred from markers and from the peers of its copies. A rebooted node without copies has neither. For the same
reason, a mount point whose copies never recovered was not named after a reboot.

**Fix.** A worker records a replacement when the metadata names another store (`L19-failed-mounts-lose-saved-writes.md`). A leaving node confirms its
erasure only if all its stores are the registered, original ones, or once the replacement is in the metadata.

**Cost.** None beyond that of L19.

**Tests.** `ReplacedDirectoryTest.receiptNamesTheDiskOfANodeThatFinishedLeavingOnAMountPoint`, and
`OperatorMistakeTest.mountPointWhoseCopiesNeverRecoveredIsRecordedAfterAReboot`.
