# N180: a leaf that a restore omitted returned by replication

**Found by** `RestoreContentTest`, and by an independent test on real processes, run by a model.

**Symptom.** That of [N92](N92-conflict-of-suppressed-document-returns.md).

**Cause.** A change of the rules for stemmed branches removed the check of the omission marker from `EditRules`.

**Fix.** The check is restored. No cost.

**Test.** `RestoreMergeTest.omittedLeafIsRefusedFromAReplicatorButNotFromABackup`, which needs no cluster.
