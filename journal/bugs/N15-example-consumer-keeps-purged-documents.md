# N15: the example consumer keeps purged documents

**Found by** an independent test of the clients, run by a model.

**Symptom.** After a purge of 6,000 long ids, every run ended with 413.

**Cause.** It sent all ids of a batch in one `_all_docs` request.

**Fix.** It reads 500 ids at a time.

**Cost.** More requests for a large batch.

**Test.** `conformance/replication.test.js`: the example consumer.
