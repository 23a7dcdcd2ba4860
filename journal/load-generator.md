# The load generator

## Problem

The server's budget is 50 to 75 us of CPU per request. A generator on the same machine has to cost
much less, and still check every answer through node failures.

## Decisions

**Bodies are computed, not stored.** A body is a function of id and generation, and its text is a
slice of one 48 MB corpus, so writing or checking one is a memory copy and a comparison. Sampling
150 words for each request was not built: it costs 150 random memory accesses. The price is that
documents share text, which would flatter a store that compresses across documents.

**One unresolved change per document.** A retry then has the same parent and content, so it yields
the same revision, history stays linear, and the model fits 32 bytes. Conflict branches and the
re-creation of a purged id are therefore not exercised here; other tests cover them.

**One shared model under striped locks**, not one per event loop. Hits and change rows name any
document, and per-loop Zipfian keys would make the most frequent key 8 times less frequent.

**Netty's response decoder stays.** The total met the goal of 300,000 requests/s on 8 cores with it.

## The garbage collector decided the result

Closed loop against an in-memory stub, 8 threads, 512 connections, 200,000 documents, one 5 s run
each, on a shared 32-core machine:

| Generator's JVM options | Requests/s | CPU us per request | Worst 1 s read p99 |
|---|---|---|---|
| ZGC, default heap (30 GB limit) | 159,000 (53,000 to 419,000 per second) | 41.8 | 82 ms |
| G1, 128 MB young generation | 382,000 | 19.3 | 7.9 ms |
| ZGC, `SoftMaxHeapSize=768m` | 428,000 | 18.6 | 3.6 ms |

The wrong guess was that ZGC's defaults suit a process with a small live set. The slow seconds were
those in which the heap grew; the probable cause is the cost of committing new memory. The launcher
now fixes the soft limit at 1 GB and touches that memory at start.

## First runs against PurgeDB

Commit `fbab4e9`, `MainWorkloadTest` with 1M documents and 300 s of closed loop; one node was killed
at 120 s and restarted at 150 s. One run each, with other work on the machine (load average 25 to
35 on 32 cores), so these show correctness and are not a speed baseline.

| Nodes | Wrong answers | Failed requests (all to the killed node) | Requests/s | Server CPU us per request | Read p99 (worst second) |
|---|---|---|---|---|---|
| 3 | 0 | 176 | 64,792 | 168 | 31 ms (354 ms) |
| 12 | 0 | 48 | 65,273 | 190 | 29 ms (172 ms) |

The generator used 35 us per request in both, against 19 us at 428,000 requests/s on the stub.
