# N142: concurrent phrase searches got 503

**Found by** an independent test of the clients, run by a model.

**Symptom.** With 60 clients and `limit=10000`, 189 of 300 searches got 503 at once on an idle cluster.

**Cause.** The fix of [K27](K27-phrases-delay-other-searches.md) reserved the hits beside the request body, where a wait could deadlock, so it did not wait.

**Fix.** A phrase search releases its batch, and then waits for the memory of its hits in the `TRANSFER` pool.

**Cost** (reasoned, not measured). That wait has no timeout of its own. Each search ahead of it ends within 50 s.

**Test.** `QueryRoutesTest.phraseSearchWaitsForTheMemoryOfItsHits`.
