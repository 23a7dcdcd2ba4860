# Four variants of other bugs that nobody had run

**Found by** the models that found those bugs, as leads from reading the code. None was shown on real processes, before or after the fixes below.

| Variant | State | Evidence |
|---|---|---|
| [A stale freeze confirmation](L4-stale-freeze-confirmation.md) during `DELETE /{db}` | Fixed with that bug | `EditGateTest.freezeOfAnAbortedRestoreConfirmsNeitherTheNextRestoreNorADeletion` |
| [An unsaved deletion](L8-unsaved-deletion-hides-match.md) hides a match from a dry run | Fixed with that bug, by the code: a dry run reads the same filtered feed as an order | `UnsavedChangeTest.deletionThatAFilterRejectedSurvivesTheLossOfItsCopy` tests that feed, but no dry run |
| [A false loss](H17-reverted-secret-reports-false-loss.md) after a disk moves to another machine and back | Fixed with that bug, within the 64 continuity ids that a store keeps | `SegmentStoreDamageTest.markerOfAnEarlierRunOfTheSameLogProvesNoLoss` runs a store without its marker, and then with the former one |
| [Two failed mounts](L19-failed-mounts-lose-saved-writes.md) during a move that cuts over | Not reproduced | Three runs on four processes, in which a holder and the source, a holder and the target, or the source and the target rebooted on empty mount points during the handover. No read returned a purged document or missed a saved one; with a holder among them, none got an answer in 3 s. After the remount the move finished and `verify` passed |
