# D186: A restore that omitted a misfiled document removed its valid ancestor from earlier backups

**Found by** an independent test, run by a model.

**Symptom.** A record was misfiled under a patient and corrected, and that patient was erased. After a restore of the backup with the misfiled revision, the restore of an earlier backup silently lacked the record.

**Cause.** The restore gave exact covers to the ancestors of the omitted leaves, whose content it did not know, and the next restore inherited them.

**Fix.** Only a matching leaf is covered. Its ancestors get the [omission marker](L22-restore-covers-unmatched-revision.md), like the other leaves: a replicator cannot store them, and each restore tests its own leaves against the rule.

**Cost.** None; a marker replaces a cover. The covers that a restore of 0.5.0 stored equal those of a purge by revision, so they remain.

**Test.** `RestoreMergeTest.ancestorOfAnOmittedMatchIsRefusedFromAReplicatorButNotFromABackup`
