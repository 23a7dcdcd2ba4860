# N310: a PouchDB job between two servers never resends what a restore removed

**Found by** an independent test of the clients, run by a model.

**Symptom.** A live job from one HTTP database to another was idle during `restore --replace` of its target. A document that the restore removed stayed absent, also after a restart of the job.

**Cause.** The fix for [N240](N240-live-push-skips-edits-after-restore.md) took every position that is a string for that of a pull, and skipped checkpoints above 1,024 bytes.

**Fix.** Only a change token of the restored database itself marks a pull. The size limit is 64 KiB.

**Cost** (reasoned, not measured). Such a job compares its documents once more, and a restored database parses larger local documents.

**Tests.** `LocalDocumentsTest.pushSessionsThatMayPrecedeARestoreLoseTheirPosition` and `longTokenOfAnotherDatabaseIsRemoved`.
