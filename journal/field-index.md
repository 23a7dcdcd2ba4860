# Erasing one patient without touching the others

**Problem.** A selector order read every document, and then rewrote every log and index, because a superseded revision may match. At the target size that writes 18 TB.

## Decisions

| Question | Chosen | Rejected on paper |
|---|---|---|
| Which fields | Those that an order has used, as hashes in the metadata. The first order scans | A setting, which users would find too late. All fields, for which a database without orders would pay |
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
