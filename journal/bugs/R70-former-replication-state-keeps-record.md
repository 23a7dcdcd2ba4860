# R70: the state of a former `replicationIdentifier` keeps an erased record

**Found by** an independent test of an earlier fix, run by a model.

**Symptom.** An RxDB device confirmed an order while it still stored the record.

**Cause.** The helper opened only the replication state of the current identifier.

**Fix.** An erasure covers all replication states of the collection.

**Limit.** The replacement of a purged revision by the remaining winner covers only the current state.

**Test.** `conformance/rxdb-purges.test.js`.
