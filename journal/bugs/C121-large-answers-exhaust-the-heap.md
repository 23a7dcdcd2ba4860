# C121: large answers of many workers exhaust the heap

**Found by** a reading of the code by a model, and reproduced on a real node.

**Symptom.** With `-Xmx1g` and q=128, 70 small queries were followed by 60 concurrent clients. The node exited with `OutOfMemoryError` in both cases:

| Query | Data | Workers | After the fix |
|---|---|--:|---|
| A search with `counts` | 30,000 values of 196 bytes, each on every worker | 16 | 23 answers within 66 s; the others got 503 |
| `_find` with `limit` 1 and one field | 57 documents of 7 MiB | 24 | 67 answers within 26 s; the others got 503 |

Each is one run on a busy machine. With 2 workers, the node survived facets, aggregations and a `skip` of 29,000 before the fix, and with 8 workers also documents of 4 MiB.

**Cause.** A query reserved a multiple of its route's recent responses. But each answering worker adds a document or a table of counts of any size, which a small response does not show.
A copy held the results of its workers, and the coordinator those of all copies, without a reservation.

**Fix.** Answers above 4 MiB are reserved as they arrive.
- A copy never waits. `ResponseBudget` drops a result that does not fit, and the coordinator requests its shards again. The first result of a call always fits.
- A coordinator whose `AnswerMemory` does not fit discards its answers, cancels its calls, waits for the projected size, and runs the query again. Waiting with the answers would hold them.

The limit of a message now counts the results instead of the loaded documents. Before, an aggregation that had read 16 MiB on one worker repeated the work of the others.

**Failed attempt.** With both reservations in one pool, the waiting coordinators kept the copies from reserving, so each round delivered one result: the same loads took 90 and 51 s.

**Limit.** One query may still exceed its share, as in [K16](K16-large-documents-without-reservation.md), but others of its class then wait. The tables of running facet searches, at most 3 of 12 MiB on each worker, have no reservation.

**Cost.** Under memory pressure, a query with large answers runs partly twice. The new pool takes 1% of the heap from the common limit, which is now 24%.

**Tests.** `LargeDocumentMemoryTest.largeAnswersWaitForTheMemoryOfTheirCoordinator` and `copyWithoutMemorySendsOneLargeResultAtATime`.
