# J5: A repository backup destroys a version to which a purge only may apply

**Found by** a review of the documentation by a model.

**Symptom.** The version was lost without the choice that a restore offers.

**Cause.** Only current versions were retained as unresolved.

**Fix.** The backup removes the leaves that are certainly purged, and the others are [unresolved](../repository-transaction.md) until `--keep` or `--drop-unresolved`.

**Cost.** Until the decision, each backup tests every version again and exits with 1.

**Tests.** `RepositoryBackupTest.ambiguousVersionStaysUntilTheOperatorDecides`.
