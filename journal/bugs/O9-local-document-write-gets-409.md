# O9: concurrent writes of a local document got 409

**Found by** an independent test that checked client histories, run by a model.

**Symptom.** About a fifth of the writes of 64 clients to one id got 409.

**Cause.** Each write was a read and a conditional update, and the conflict of the 64th attempt reached the client.

**Fix.** Each node queues the writes of one id, so only nodes compete. A write retries for 30 s, and then gets 503.

**Cost** (reasoned, not measured). One map entry for each id with a write in flight.

**Test.** `LocalDocumentsTest.concurrentWritesAreAllSavedInOrder`.
