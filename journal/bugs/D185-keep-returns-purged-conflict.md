# D185: `restore --keep` stored a revision again that a purge had named

**Found by** an independent test, run by a model.

**Symptom.** A conflict was purged by revision. After the restore of an earlier backup, the id was created and purged again. The restore of the later backup listed the id, and `--keep` stored both leaves.

**Cause.** The fix of [D5](D5-restore-lists-purged-tree-as-conflict.md) recorded only a life that lost its last leaf. For any other purge the exact covers were the only evidence, and the watermark of a timeline that never held the life dropped them.
The test for a conflict also ignored the exact covers that no watermark drops, those of a revision that the purging database did not hold.

**Fix.** A purge by revision also records the revisions that it takes from a remaining life: the removed branch up to its fork, and a named ancestor. One function, `Timelines.wasRemoved`, consults these records and the exact covers.
They are part of the purge's mutation, in a form that 0.5.0 reads and ignores.

**Rejected options.** Recording only the first revision of the branch would also drop, without a report, a sibling that only a backup holds. Converting the exact covers in each restore would reach the purges of 0.5.0, but would enlarge every entry for good.

**Cost.** 9 bytes for each revision of a purged branch, which remain after a purge of the whole id. A purge of 0.5.0 left no such record, so its revision is still listed, and the operator decides.

**Tests.** The three `TimelinesTest.keepOmits…`.
