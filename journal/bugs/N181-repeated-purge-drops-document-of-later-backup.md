# N181: a repeated purge dropped a spared document from a later backup

**Found by** an independent test of the restore fixes on real processes, run by a model.

**Symptom.** A purge of a superseded revision or of one conflict spared a leaf. It was repeated after the restore of an older backup. A restore of the latest backup then silently omitted the document.

**Cause.** The repetition found no descendant, and covered the revision's subtree. If it found no leaf at all, it also closed the epoch of the inherited cover.

**Fix.** A backup that holds the purge proves that its leaves were spared, so the restore exempts them from that subtree cover. A purge closes no epoch of a document whose version shows that the database never held a leaf of it.

If the older backup's only leaf is the named revision, the repetition removes the whole tree, as any purge of every leaf does.

**Cost** (reasoned, not measured). One more cover for such a leaf.

**Test.** `RestoreMergeTest.repeatedPurgeAfterAnOlderRestoreSparesTheLeafOfALaterBackup`.
