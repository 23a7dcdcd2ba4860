# N131: a restore served the ancestor of a purged branch

**Found by** an independent test of restores on real processes, run by a model.

**Symptom.** After a repeated purge, a branch was edited beyond `_revs_limit` and purged. The restore served its root, and listed nothing as ambiguous.

**Cause.** The fix of L5 took any added cover of the leaf's generation as proof that the purged path avoids the leaf. The repeated purge had added a marker there.

**Fix.** A purged path counts as known only if every generation down to the leaf has an added cover.

**Cost** (reasoned, not measured). None.

**Test.** `RestoreMergeTest.stemBoundaryDoesNotProveThatAPurgedPathAvoidsALeaf`.
