# D28: RxDB wrote a purged record back after a lost response or a reset checkpoint

**Found by** an independent test, run by a model.

**Symptom.** The next sync stored an erased record again.

**Cause.** A document without a replication state counted as new.

**Fix.** The [sync records](../device-records.md) lie outside the replication state, and an upload is recorded before it is sent.

**Test.** `conformance/rxdb-purges.test.js`: "does not write a purged document back after a lost response or a reset checkpoint".
