# R6: A receipt merges two repositories at one path

**Found by** an independent test, run by a model.

**Symptom.** The receipt omitted the disk that still restored the patient.

**Cause.** The location was the key of the list.

**Fix.** From feature level 6 on, an entry has the repository's id, and the location is a label. A backup registers before its scan, and a restore registers too, which is the command's part of R1.

**Cost.** Of two repositories that shared an entry of 0.5.0, the second is listed from its next backup on.

**Tests.** `RepositoryListTest`, and `RepositoryBackupTest.repositoryIsRegisteredByItsIdBeforeItsFirstScan`.
