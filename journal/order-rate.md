# Orders at 300 a second

In 0.2.0 each order polled every worker and stored each change of its obligations, index rewrites ran back to back, all orders
shared four slots, and each selector scanned the database. A node held 1,000 unfinished orders, which at this rate is 10 seconds.

## Audits

Once rewrites are paced, an order stays `saved` for minutes on a large database, so nothing may cost per order and per second.

| Option | Why not |
|---|---|
| One audit for each order | 30,000 waiting orders would poll 240 workers each |
| One batch of orders at a time | A stopped node or consumer on one shard would block the orders of all others |
| "Clean for all orders older than t" | Safety would depend on clock rates |
| **Cohorts, with progress for each shard** | Chosen. A later audit covers an earlier order, so cohorts of similar age merge |

A reader gets `owed` from the memory of the accepting node, whose id is part of the order's id.

## Rewrites

The scheduler's lowest class bounds their share of a busy loop, but gives them all of an idle one, and they would rewrite the same
files continuously. So one limit remains: a tenth of the time.

## Selectors

| Option | Why not |
|---|---|
| The JSON indexes | They hold winners only, and would miss conflicts and tombstones |
| An index of all leaves | Every write would pay for it. It is the next step if one scan is too slow for a database |
| `$or` of the waiting selectors | Linear in their number for each document |
| **One scan with their equalities merged into `$in`** | Chosen. The coordinator assigns each candidate to its orders |

## Figures

Three nodes of two workers, 300,000 documents with a text and a JSON index, `q=16`, on a machine with a load average of 12 to 40 on 32
cores. Each order erases 10 documents. The probe is 300 point reads a second of another database, open loop. Runs lasted 15 to 35 s,
one for each row, not alternated. The later build also has the CPU scheduler, so the gains are not those of this change alone.

| Orders | Build | Refused | `saved` | p99 to `saved` | p99 to `erased` | Probe p99 |
|---|---|---|---|---|---|---|
| 50/s by id | before | 0 | 750 of 750 | 0.19 s | 10 s | 43 ms |
| | after, during a build on the same machine | 0 | 750 of 750 | 1.4 s | 31 s | 429 ms |
| | after | 0 | 750 of 750 | 0.22 s | 17 s | 41 ms |
| 300/s by id | before | 1,744 | 2,294 of 6,000, 20 s after the end | 36 s | 37 s | 323 ms |
| | after | 0 | 6,000 of 6,000 | 0.08 s | 14 s | 25 ms |
| | after, beside 4,000 requests/s of the main workload | 0 | 10,500 of 10,500 | 0.08 s | 11 s | 17 ms |
| 50/s by selector | before | 53 | 60 of 1,000, 20 s after the end | 38 s | 34 s | 1,902 ms |
| | after | 0 | 1,000 of 1,000 | 2.0 s | 16 s | 20 ms |

The rows at 50/s by id ran first, directly after the load, and show no gain. Percentiles cover only the orders that reached the state.

In one run at 300/s, a node was killed after 12 s. All 7,217 stored orders were `saved` within 2.7 s. The two other nodes coordinated
7,217 between them, none was `erased` while the node was down, and all were within 24 s of its restart.

## Memory

Bounding the reads of an order in bytes was assumed to suffice. With 256 documents of 4 MiB and 1 GB of heap the dry runs passed,
and the order's 256 concurrent purges then ended two nodes. A target now records a large size, and a group of purges has at most 8 MiB.

## CPU for each order

`bin/scenario limits --cases '(id|selector)-orders' --documents 300000 --case-seconds 20`, with three nodes and the client on 10 cores of a busy machine.
Each row is one run. The last two also have [fence numbers](order-fences.md) and the other changes of half an hour.

| Build | Selector orders: duration | Probe p99 (control) | Samples in the signature | Orders by id | Probe p99 (control) |
|---|---|---|---|---|---|
| The JDK's Ed25519, profiled | 39.8 s | 356 ms (7.8) | 52% | Missed 2 s within the first 5.5 s | 207 ms (7.6) |
| Bouncy Castle's, profiled | 29.3 s | 49.7 ms (4.4) | 10% | Missed within 4.4 s | 100 ms (7.3) |
| The same, not profiled | 28.5 s | 51.7 ms (4.4) | | Missed within 4.1 s | 138 ms (9.1) |

Each poll of a receipt signs it, and that was the largest cost. The library yields the same key and signatures, and adds 8 MB to the jar. A cache would not help
a client that reads each receipt once, and unsigned `running` receipts would change the API.

The case by id ends at its first slow order, so these runs show only its first seconds, directly after the load, when no order has run in the process before. The signature fell from 8% to 1% of the
samples there. The rest is flat: index merges 21%, index batches 10%, the target digest 5%, and JSON of the records 6%. Class loading is an eighth of the first worker's first second.
Not tried: purging while the receipt is created, and updating it without a read, which would remove two of the sequential steps before `saved`.
