# M9: A key directory can be inside the repository through a link

**Found by** an independent test, run by a model.

**Symptom.** `init` wrote the key into the repository.

**Cause.** It compared normalized paths.

**Fix.** It compares real paths.

**Cost.** None.

**Tests.** `RepositoryBackupTest.keyDirectoryMustNotBeInsideTheRepositoryThroughALink`.
