# N511: counts reveal documents whose reads a hold blocks

**Found by** a model's reading of the code.

**Symptom.** Under `block_reads`, `total_hits` and scores showed whether a blocked document has a word. A view's `offset` gave its keys to a binary search, that of `_all_docs` its id,
and `execution_stats` its indexed values. A view's `script_error` named its id. A search whose first 400 matches were blocked failed.

**Cause.** Indexes include blocked documents; only loading a document omitted it.

| Option | Decision |
|---|---|
| Removing blocked documents from the indexes, or a bitmap of them for each copy | Keeps exact counts, scores and reductions. Not built: a selector needs a scan of the database at each change of the holds, during which queries would wait |
| Refusing searches | Rejected: one patient's restriction would end search for all |
| Counting only loaded matches, and omitting what the index alone computes | Chosen |

**Fix.** A shard returns a placeholder for a blocked match, and the coordinator continues after it until it has 101 readable matches or the page.
Scores use no document frequency, so rare words lose their higher weight while the hold lasts. The average length is a constant, and `total_rows` of `_all_docs` is `null`.

**Remains.** `doc_count` includes blocked documents. It reveals only their number: a read of a blocked id gets 403 anyway. Replicators and clients need a number there, and an exact one needs the scan of the first option.
The expected failure is `NoninterferenceTest.expectedFailureBlockedDocumentDoesNotChangeTheDocumentCount`.

**Tests.** In `LegalHoldApiTest`: `revealsNo…`, `namesNoBlockedDocumentInTheFailureOfAView` and `pagesThroughTheHitsThatFollowManyBlockedOnes`. `NoninterferenceTest` compares `total_rows` too.
