# R403: an unrelated hold retained a target whose held revision a later backup had restored

**Found by** an independent test on real processes, run by a model. No release had it: the second fix of [D382](D382-order-purges-target-of-another-hold.md) caused it.

**Symptom.** A hold by partition was placed while a target was missing. A later backup restored the target, and its only hold was released. It stayed readable, and the order stayed `held`.

**Cause.** The record named that hold only because the target was missing. After the second restore the hold covered no target, which counted as evidence of a missing revision.

**Fix.** That evidence counts only while the record has no missing state.

**Test.** `RestoredHoldTest.holdThatRetainedOnlyAMissingTargetDoesNotRetainItsRestoredRevision`.

**Cost.** After a second restore, only leaf markers protect a reverted target that is under two holds.
