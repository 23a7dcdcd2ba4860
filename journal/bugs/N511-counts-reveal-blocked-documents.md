# N511: counts reveal documents whose reads a hold blocks

**Found by** a model's reading of the code.

**Symptom.** Under `block_reads`, `total_hits` and scores showed whether a blocked document has a word. A view's `offset` gave its keys to a binary search, that of `_all_docs` its id,
and `execution_stats` its indexed values. A view's `script_error` named its id. A search whose first 400 matches were blocked failed.

**Cause.** Indexes include blocked documents; only loading a document omitted it.

| Option | Decision |
|---|---|
| Removing blocked documents from the indexes, or a bitmap of them for each copy | Keeps exact counts, scores and reductions. Not built for searches: a selector needs a scan of the database at each change of the holds, during which queries would wait |
| Refusing searches | Rejected: one patient's restriction would end search for all |
| Counting only loaded matches, and omitting what the index alone computes | Chosen |

**Fix.** A shard returns a placeholder for a blocked match, and the coordinator continues after it until it has 101 readable matches or the page.
Scores use no document frequency, so rare words lose their higher weight while the hold lasts. The average length is a constant, and `total_rows` of `_all_docs` is `null`.

**Second fix.** `doc_count` still included blocked documents. `BlockedDocuments` keeps two bitmaps for each copy, of the tested and the blocked ordinals. A count tests only the documents that it needs and that changed since their last test.
A blocked document cannot change, so the count is exact at its start without waiting for later writes. Holds by ids need no load, and the field index selects the candidates of an equality. `num_docs` of a text index is `null`.

One run with 300,000 documents on three nodes of one machine, whose load average was near 150:

| Blocking hold | First `GET /{db}` | Median of the next 50 |
|---|--:|--:|
| None | | 7.5 ms |
| Two ids | 0.21 s | 6.3 ms |
| An equality | 0.25 s | 6.7 ms |
| A range, which scans | 1.57 s, with 6.8 s of CPU | 4.6 ms |

**Cost.** After a change of the blocking holds or a restart, a scan of a large database outlasts the request, which gets 503 until its repetitions have finished the scan. That was not measured.

**Remains.** `update_seq` and the sizes include blocked documents, and at feature level 6 so does the count of a whole database.

**Tests.** In `LegalHoldApiTest`: `revealsNo…`, `namesNoBlockedDocumentInTheFailureOfAView` and `pagesThroughTheHitsThatFollowManyBlockedOnes`. `NoninterferenceTest` compares `total_rows` and `doc_count` too, and `BlockedCountTest` has each kind of hold.
