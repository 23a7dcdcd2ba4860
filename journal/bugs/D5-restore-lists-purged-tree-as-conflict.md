# D5: `restore` lists a purged revision as a conflict, and `--keep` stores it again

**Found by** an independent test, run by a model.

**Symptom.** A document is backed up and resharded, and a device adds another root. The original leaf is purged by revision, and later the id. A restore then lists the id as a conflict.

**Cause.** A purge recorded the [life](../timelines.md) that it removed only if it ended the epoch. Otherwise the exact cover was the only evidence, and the later watermark replaced it.

**Fix.** A purge by revision records each life that loses its last leaf. A tree of the own timeline had the same gap, and is recorded by its root.
The record is part of the purge's mutation, in a form that 0.5.0 reads, so the copies of a mixed cluster agree. Recording it in the merge, as for replicated roots, would have given them different digests.

**Cost.** About 10 bytes for each such life. Purges of 0.5.0 left no evidence, and deriving it from exact covers would have to guess which of them are roots.

**Tests.** `TimelinesTest.foreignTreePurgedBesideAnotherRootIsNoConflictAfterTheIdIsPurged` and `ownTreePurgedBesideAForeignOneIsNoConflictAfterAnotherTimelinePurgesTheId`.
