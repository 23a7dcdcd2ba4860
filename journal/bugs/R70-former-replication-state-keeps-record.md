# R70: the state of a former `replicationIdentifier` keeps an erased record

**Found by** an independent test of an earlier fix, run by a model.

**Symptom.** An RxDB device confirmed an order while it still stored the record.

**Cause.** The helper opened only the replication state of the current identifier.

**Fix.** An erasure covers all replication states of the collection.

A second independent test found that a busy replication with a filtering modifier wrote the body again after that erasure. The helper now drops the state writes of erased documents, under a lock with the erasure.
Each check also tests the differing contents of the other states against purges and orders, which covers replaced and superseded revisions.

**Test.** `conformance/rxdb-purges.test.js`.
