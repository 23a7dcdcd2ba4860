# K27: phrase searches delayed and failed other searches

**Found by** a mixed load with codes and Chinese text, run by a model.

**Symptom.** A few phrases of common words raised the median of all searches, and some got 503. A phrase that timed out got 500.

**Cause.** Up to 16 searches each kept a slice in the queue of queries. Each held a result batch, for which other queries wait. After 3 s it was repeated on
another copy, and nothing stopped it.

**Fix.** Long searches share one position in the queue, hold no batch while they run, and are hedged after 20 s. `PhraseSearchMonitor` ends a search with 503,
and cancels it on every copy, when its client disconnects, after 50 s, or above 256 slow ones.

**Measurement.** One run for each version, at the same time on a busy machine, with 100,000 candidates and 1 GB heaps. The median search with one match, beside
0, 8 and 40 clients with phrases: 5 ms, 41 ms and 503 after 10 s on 0.3.0; now 8, 21 and 24 ms. From 1 to 3 s after 60 clients disconnected, the nodes used 4.5
s of CPU; now 0.6 s.

**Cost.** Phrases get less of a busy loop: in the run with 8 clients, 17 finished instead of 32. The node protocol has a search id and a cancellation. A search
parses its query twice.

**Tests.** `SlowPhraseSearchTest` and `PhraseFairnessTest`. The release of the batch is shown only by the measurement.
