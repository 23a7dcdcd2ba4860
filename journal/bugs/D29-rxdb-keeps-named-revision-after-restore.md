# D29: after a restore, RxDB kept a revision that was purged by name

**Found by** an independent test, run by a model.

**Symptom.** The helper kept the body, and the next edit stored it again. In the opposite case (J1) it removed a document that was created again after the backup.

**Cause.** RxDB keeps no revision, so the helper decided by the id.

**Fix.** It asks about the revision in its [sync records](../device-records.md). A purged one is removed, and an unproven one stays and is reported.

**Test.** `conformance/rxdb-purges.test.js`: "after a restore, RxDB removes a purged revision and keeps a document that was created again".
