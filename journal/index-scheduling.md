# Index work under the scheduler

All figures are single runs on three nodes with two workers each, on 32 cores with a load average of 35 to 100.

## Work classes

`BatchPacer` guessed the loop's load from its own waits. It is deleted: a batch is one task.

| Batch | Class | Reason |
|---|---|---|
| No query waits | Maintenance | |
| The backlog keeps growing | Query | The share of the bulk writes that cause it |
| A query waits | Query | It also starts a batch that is queued as maintenance |
| A query waits for several batches | Write | Each would otherwise wait behind all queued bulk writes |

`BatchDeferral` remains, because it coalesces updates. `BulkThrottle` remains, because the scheduler
of a coordinator does not see another node's backlog.

Under 48 bulk uploaders the search median and p99 were 101 and 740 ms, against 95 and 359 ms for 0.2.0.
Just before, without the uploaders, the read p99 of the two runs differed by a similar factor, so this shows no gain and does not
exclude a loss. The cost of indexing a document is unchanged. Feeding is 14.5% of the Java samples
of the main workload: inserting 6.3%, loading 2.7% and tokenizing 2.5%.

## Large documents

The words of an 8 MB document needed about 200 MB in each text index: a term list, and a table with
64 bytes for each word, which grew on the loop. A reservation alone would leave that unit as large.
Such a batch now stays as documents until its flush, which builds one record for each distinct term
under a reservation. Searches meanwhile treat the documents as [phrase candidates](phrases.md).

With 50 indexes and a 1 GB heap no node exited, but the probe's p99 was 287 and 311 ms. The GC log showed
allocation stalls of 380 ms, and 600 MB that only a major collection freed. Waiting documents now
count eightfold against the buffer budget. That ended the allocation stalls, but the case still
misses, at 158 ms. In a separate run the slowest probe took 44 ms during the indexing, 98 ms during such a
write to a database without an index, and 101 ms during the deletion of the database.

## Expensive queries

Selectors with a pattern or over 8 KiB run on another thread, two for each worker, and are parsed
there. So do large request bodies, and searches that may read over 500,000 buffered postings.

| Case of `bin/scenario limits`, 100,000 documents | Probe p99 |
|---|---|
| `regex` | 15 ms |
| `skip` | 17 ms |
| `prefixes` | 29 ms |
| `most-hits` | 29 ms |
| `largest-in` | 10 ms |
| `small-doc-ids` | 62 and 24 ms |

## Idle databases

Each index queued a task every second, and each database was audited every 10 s. Audits are now
100 ms apart, and an unchanged index is polled every 10 s. The first version still visited each index
every second to skip it. With 2,000 databases that visit was 14% of the idle profile, and the polls 18%.
A list of the active indexes replaced it; that step was not measured.
