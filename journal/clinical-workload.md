# The clinical workload

**Problem.** The generator's documents had only words between spaces, so none of its searches was a phrase. Release 0.4.0 matched a phrase by reading
every candidate, and a code, a date, a hyphenated name and a Chinese word are all phrases. An independent workload with such text measured twice the CPU per request.

**Choices.**

| Question | Choice | Rejected |
|---|---|---|
| Source of a phrase | A live document, so that the generator knows one hit | Random words: nearly all such phrases have no hit, and an omission goes unnoticed |
| Check of a hit | The generator's own tokenizer, on the body that it recomputes | A substring test, which accepts `E11.95` for `E11.9` |
| Common phrases | 1% of the searches, reported as their own class | A larger share: on 0.4.0 they would take nearly all of the CPU, and hide every other cost |
| The old documents | `--workload plain`, with the same ids | Replacing them, which would change what the fault scenarios test |

**Release 0.4.0.** Three nodes of 2 workers and the generator on 9 cores of a busy machine; 300,000 documents, closed loop, single runs with a profiler attached.

| | `plain` | `clinical` |
|---|--:|--:|
| Requests/s | 61,000 | 13,900 |
| CPU per request, µs | 106 | 482, without 184 CPU s after the run |
| Median `query` and `phrase`, ms | 132 | 56 and 2,032 |
| Failed requests | 0 | 885 |
| Echo p99, ms; steal time | 3.9; 0.1% | 3.1; 0.2% |

**Wrong guess.** The first run had 215 wrong answers, and the printed ones were all Thai words, which looked like a defect of the generator. They were real: 0.4.0 splits only ideographs
and hiragana. `--allow-unspaced-misses` exists for that release and for MongoDB.

**Not checked.** A search with ten or more hits can omit a document, and nothing checks `total_hits` above the limit, or the order.

**Peers.** In two short runs on 3,000 documents, CouchDB returned purged and stale revisions, and MongoDB with its text index had one wrong answer.
Three further runs of 25 s on MongoDB had 0, 3 and 0. Each was a hit that has the term only within a longer word, such as `sakisi` in `mesakisiso`: MongoDB selects candidates by any word of the query, and then
tests each quoted term as a substring. The driver must quote the terms to get their conjunction. So the two systems define a match differently, and no answer was stale.
