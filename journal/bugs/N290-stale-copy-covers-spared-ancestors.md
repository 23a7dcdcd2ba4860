# N290: a stale copy made a restore drop a document

**Found by** an independent test of the purge fixes on real processes, run by a model. 0.3.0 has it too.

**Symptom.** Generation 20 was purged, and a backup held generation 23. While one node was down, generation 19 was stemmed and purged. After the node returned, the restore silently omitted the document.

**Cause.** The second purge covered the subtree of 19, with a stem boundary above 23. The stale copy's leaf 23 was in that subtree, so the merge covered it and its ancestors exactly, on every copy.

**Fix.** For a leaf below a stem boundary, the merge covers only the ancestors of a revision that already has an exact cover. [N293](N293-older-restore-admits-stemmed-ancestor.md) makes the boundary's generation known.
Covers that a merge derived earlier remain: nothing distinguishes them from those of a purge.

**Wrong guess.** The first version also required a stem version. A stale copy that receives only the covers has none.

**Cost** (reasoned, not measured). Below another branch's boundary, an unsaved child of a purged leaf has only the subtree cover, as it has before its copy returns.

**Test.** `RandomPurgeHistoryTest.staleCopyCoversNoAncestorOfASparedLeaf`.
