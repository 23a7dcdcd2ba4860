# D232: after an upgrade, the RxDB helper removes an unsent creation under a purged id

**Found by** an independent test of the fix of D151, run by a model.

**Symptom.** A device with the helper of 0.5.0 deleted a record and created its id again. The id was purged, and the first check of the new helper removed the creation without a report.

**Cause.** An unsent write from before the helper has no creation id, and counted as an edit of its replication state.

**Fix.** It counts as an edit only if that state is live, and `_meta.o` or the local revision excludes a creation. Otherwise the helper keeps and reports it after a purge.

**Test.** `conformance/rxdb-purges.test.js`.

**Cost.** Some edits of purged documents that are unsent at the upgrade are reported instead of removed.
