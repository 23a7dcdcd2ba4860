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
