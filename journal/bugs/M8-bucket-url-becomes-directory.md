# M8: A bucket URL without `s3:` becomes a local directory

**Found by** an independent test, run by a model.

**Symptom.** `init` and `backup` wrote to `./https:/HOST`.

**Cause.** Every location without the prefix was a path.

**Fix.** A location with another scheme is refused, and both commands print the absolute location.

**Cost.** None.

**Tests.** `RepositoryBackupTest.urlIsNoDirectory`.
