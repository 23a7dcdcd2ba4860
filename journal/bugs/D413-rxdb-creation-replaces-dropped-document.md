# D413: an RxDB creation replaces a document that a migration has dropped, without a conflict

**Found by** an independent test, run by a model. It was a regression, and in no release.

**Symptom.** A migration strategy returned null. A later insert with that id replaced the server's body and deleted its attachments.

**Cause.** The record outlived its document, so the creation counted as the successor of the server's winner.

**Fix.** The first start after a migration removes a live base from each record that has no replication state, and no document or only one that was created after the migration.

**Regression.** The first version took any unsent creation for that. An independent test, run by a model, showed that a migration then uploaded a withheld creation under a purged id, whose state the helper had removed.
It also removed a base that is a tombstone, so a creation over that one lost a conflict.

**Test.** `conformance/rxdb-purges.test.js`: "a creation of RxDB conflicts with a document that a schema migration has dropped", and "RxDB withholds a creation over a purged document after a schema migration".

**Cost.** None.
