# N210: a repeated purge leaves an unsaved child

**Found by** an independent check of the promises, run by a model. It is a regression of the fix for N191.

**Symptom.** A client purges a non-leaf, its saved child, and the non-leaf again, while a conflict remains. An unsaved child on a cut-off copy then becomes the winner.

**Cause.** `PurgeRules.isPurgeFinished` treats the first purge as final, so the repetition adds no subtree cover.

**Fix.** A purge that removes the last descendant of a revision that an earlier purge named stores a marker for that revision. With the marker, a repetition covers the subtree.
A descendant that only a restore or a deletion of the database removed leaves no marker, so the fix of N191 still holds.

**Rejected on paper.** Marking the covers that a restore inherits: the exports of 0.3.0 lack such marks, and N191 would return for them.
Covering the subtree with the purge of the child: after a restore, that would drop a sibling that only a later backup holds.

**What cannot be fixed.** Without the marker, the covers equal those of a database in which the child had a saved sibling that a restore by 0.3.0 removed. Covering the subtree would drop that sibling from a later backup.

**Cost** (reasoned, not measured). One more cover for each such revision. If 0.3.0 purged the child, there is no marker, and a repetition after the upgrade covers no unsaved child.

**Tests.** `RandomPurgeHistoryTest.repeatedPurgeRemovesAnUnsavedChild` and `repeatedPurgeAfterARestoreSparesTheSiblingOfAPurgedChild`.
Open part: `unsavedChildOfAnEarlierReleasesPurgeNeedsAPurgeOfAllRevisions` has the expected failure.
