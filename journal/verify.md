# Verifying copies

## Problem

`verify` must compare stored records and index files on nodes with 20 million copies, while writes go
on. The digests in memory do not suffice: they cover revision ids, not bodies, and say nothing about
the files.

## Options

| Option | Why not |
|---|---|
| One hash per shard or bucket, compared across copies | Under load the copies are never hashed at the same state, and a recheck reads the whole bucket again |
| One node collects every key | About 100 bytes per document pass through it, 40 GB for 400 million documents |
| Follow the change sequence | A key that keeps changing keeps moving past the cursor |
| Compare index files or term totals across copies | Segments differ between copies, and three equally wrong indexes would pass |

Chosen: each copy walks its ordinals, which a change does not move, and asks the next copy for
checksums of the same keys. A ring of inclusions gives equality. Each index is compared with the terms
of the copy's own documents, by one additive 64-bit hash per document. The client drives bounded steps,
so no job outlives it.

## What went wrong

- Mismatches were rechecked for 5 seconds. A test that drops anti-entropy requests got false
  differences, because a lost request times out after the same 5 seconds. The delays now add up to 21.
- Once a worker's copies shared one text index, each copy's step decoded all of it: 64 times per worker
  at q=128 with 2 workers. One read now serves the following copies of the same run, up to 2 million
  documents. The run id keeps a later `verify` from using postings that an earlier one read.

| 3 nodes, 1.8 million records of 1.5 KB, cached | Server CPU per record | Duration |
|---|---|---|
| One index read per copy, machine load 90 to 110 | 98 and 79 us | 44 and 32 s |
| Shared read, machine load about 60, after a restart | 37, 27 and 24 us | 12.0, 12.5 and 11.6 s |

The runs did not alternate and the load differed, so the ratio is only approximate. With the first
version running beside 4,000 requests/s, read p99 rose from 14 to 22 ms on that overloaded machine, and
the worst second from 25 to 33 ms.

## Retries

On 60 nodes the concurrent steps exceeded one node's memory for queries, so the command began to retry every 503 for a minute. A dead node
also answers 503, for each of its copies: with two copies at a time, 8 shards took 4 minutes, and 128 would take 64. The system test with a killed node timed out.

| Option | Result |
|---|---|
| One retry budget for the whole run | Not built: the transient refusals of a long run would use it up |
| Ask `/_cluster/status` after a refusal | Not built: under the same overload it may call a healthy node unreachable |
| A separate error, `copy_unavailable`, as soon as the failure detector marks the node as down | Refused a node that had returned a moment earlier |
| The same, after a ping of 250 ms to a node that is marked as down | Chosen |

## A regression

With pair terms, `verify` took 427 and 502 µs for each copy, against 127 and 85 in 0.6.0 (three nodes, 150,000 documents of 1.5 KB, a busy machine, not alternated). The suspect was the pair of hash tables that `PairAudit` builds for each document.
A profile gave those 7.5%. The table of paired words had 21%, and most of the collector's 17%: fastutil's `LongArrayList.size(int)` grows to exactly that size, so each word copied the array. Small segments, as in the tests, did not show it.

With geometric growth and presized tables, three alternating runs took 168, 187 and 201 µs, against 336, 350 and 384 before. The two changes were not measured apart. The rest of the distance to 0.6.0 is probably the audit of pairs, values and score bounds, and its compilation.

## Sequential reads

The earlier study measured 19 s for cached files, and 95 s for uncached ones after updates, with six times the live bytes read. Its prototype scanned a log into range digests at 0.37 µs for each record, and 5.1 with a checksum of the content.

| Option | Why not |
|---|---|
| One scan of a worker's log that feeds the fingerprints and the index audits of all its copies | About 38 B of heap for each document at once, so large nodes would need several scans, which their peers would have to match. Not built |
| Visit each copy's ordinals in log order | A copy has a small share of its worker's log, and the peer's order differs, so the reads stay scattered |
| **Join the sequential pass of `--quick` first, and then load as before** | Chosen. The checks are unchanged |

It helps only while the log fits in the page cache. A larger one is read once more, and then at random as before.

**Its gain is unproven.** With the files evicted, 150,000 documents took 24, 39 and 41 s with the pass, and 15, 40 and 39 s without; the CPU was 189, 206 and 212 µs against 198, 238 and 217.
The machine's load average was about 100, so those runs waited for cores and not for the disk. A run on an idle machine was lost to its time limit.
