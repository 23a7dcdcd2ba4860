# Erasing one patient without touching the others

**Problem.** A selector order read every document, and then rewrote every log and index, because a superseded revision may match. At the target size that writes 18 TB.

## Decisions

| Question | Chosen | Rejected on paper |
|---|---|---|
| Which fields | All, in a database that is too large to scan; see below | A setting, which users would find too late |
| Current matches | One index of all leaves, on the existing engine | The JSON index, which has only winners and plain values |
| Superseded matches in the log | An edit that removes an indexed value erases the document's earlier records | Postings for superseded revisions: batches skip revisions, and merges drop dead documents. A hash in each record's header, which needs a scan of the headers |
| Superseded matches in indexes | A bounded list of removed values and ordinals in memory, and a whole pass if it is incomplete | A bit for each purged ordinal: under steady purges it selects every segment |
| A field that changes in most edits | Its tracking stops beyond 1,000 such edits a second on a worker, until the next order's rewrite | Unlimited erasure, which would make the eraser refuse purges |

## Results

In the simulator, with 14.4 MB on three nodes, the first order read 101 MB and wrote 48 MB. The second read 0.13 MB and wrote 0.63 MB (`FieldIndexTest`).

One run on three processes with 2 workers each, on 9 cores of a busy machine, had 300,000 documents in 128 shards. Each order matched 10. No control was recorded.

| Order | `saved`, s | `erased`, s | CPU, s | `write_bytes`, MB |
|---|--:|--:|--:|--:|
| First | 5.41 | 15.6 | 71.7 | 6,693 |
| Second to fifth | 0.14, 0.11, 0.12, 0.10 | 17.1, 10.9, 8.1, 8.9 | 11.8, 7.5, 8.4, 6.3 | 747, 699, 665, 660 |

The remaining bytes were not attributed. The candidates are the index segments of the targets, which at this size are most of an index, and the kernel's accounting in whole folios.
No larger database was measured.

`bin/simulate --orders` passed 1,079 of 1,080 seeds. The other one lost a disk while a moved copy was recovering, and its shard stayed unavailable.

## The first order

At first the index had only the fields that an order had used, so that a database without orders paid nothing. But the first order then scanned: 3.5 s for 400,000 documents,
and so minutes at 20M for each node. The target is 2 s by default, and no copy can know the field in advance.

| Option | Verdict |
|---|---|
| A faster scan | It costs 45 µs for each document. Even a tenth of that is linear in the data, which exceeds the page cache |
| A default list of names, such as `patient` | It fails silently for every other schema |
| A signature of each document's values in the heap | About 1 B for each value, and still a pass over all documents |
| Every short value in the existing index | Built |

A shard knows only the hash of a selector's value, not its length. So an omitted value leaves one term for its path, which every lookup of that path includes. The same term
handles `7.0` against `7`, and lets the limits change without a change of the protocol. The index no longer depends on the fields, so a new field rebuilds nothing.

A copy creates the index once its size, times the shard count, exceeds a scan of half a second. So 10,000 small databases pay nothing.

One run each, on three nodes of 2 workers and 8 reserved cores, with 400,000 documents of the `plain` workload. The builds differed only in that threshold.

| | Without | With |
|---|--:|--:|
| First order `saved`, ms | 3,539 | 529 |
| Second order, ms | 229 | 258 |
| CPU of the load for each document, µs | 332 | 342 |
| CPU for each request at 12,000/s, µs | 370 | 373 |
| Index bytes for each copy of a document | 0 | 98 |

In a closed loop of `clinical`, a profile attributed 8 of 245 µs for each request to the index, 4.3 of them to finding the terms. A cache of recurring values, together with one pass over the JSON
instead of one for each level, then lowered that part from 4.8 to 2.6 µs for each document in a microbenchmark (busy machine).
A `plain` document has few fields. The cost grows with the number of short values, and was not measured for documents with hundreds.
The first order with a field still rewrites the logs before it is `erased`.

`bin/scenario backup --workers 4 --rate 16300` on 32 idle vCPUs saved a first order for 10 documents in 592 ms among 200,000, and in 662 ms among 2M (one run each).

The default index exposed a defect: a new index ignored the purged keys that were already in memory, so half a million of them waited for its regular pass. It now counts from the cold keys.
