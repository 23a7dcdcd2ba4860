# N191: a repeated purge still dropped a spared document from a later backup

**Found by** an independent test of the restore fixes on real processes, run by a model.

**Symptom.** A purge of a superseded revision was repeated after the restore of an older backup. The restore of a later backup silently omitted the document, if that backup preceded the purge,
or if an order had matched the older backup's leaf.

**Cause.** The repetition found no descendant, so it covered the subtree or closed the epoch. The fix of N181 compensated for two such cases in the restore.

**Fix.** The repetition of a finished purge covers no descendant. A stored cover grows to a subtree only if a first phase announced that, or if the purge removes its last descendant.
Only a purge that removes a leaf, or resumes one that did, closes an epoch.

**Wrong guess.** The random test first required that a repetition changes no later restore. In 101 of 30,000 histories it changed which leaves are ambiguous: it can cover ancestors that only the older backup names.
The test now requires that no leaf is dropped silently.

**Cost** (reasoned, not measured). 0.3.0 wrote no intent markers. If it was interrupted between the phases of a purge that left a leaf, a repetition after the upgrade keeps the revision purged,
but does not cover an unsaved child on the third copy.

**Test.** `RandomPurgeHistoryTest.repeatedPurgeSilentlyDropsNoLeafOfALaterBackup`.
