# Admission and overload

At 150% load, successes fell to 58% of the capacity and search p99 was 3 s. At 70%, update p99 was 162 ms. On 60 nodes, one slow replica set took
every write connection of the clients, because shedding saw only the local queues.

## What the profiles showed

- **A refusal costs about 30 us, 20 of them in `sendto` and `recvfrom`.** At 57,000 a second that was 28% of the workers' time. No cheaper
  code in user space could return it. Admitting a write costs its coordinator little more than refusing it, so shedding also balanced nothing.
- **The backlog was among the started work.** A request's first step is a tenth of its cost, so a quarter of the weight did not slow it. Each later step
  of a purge, barrier or index batch then waited for the whole backlog: the median purge took 2.5 s on a node with one worker.
- **Write p99 at 70% is the purge bursts.** A worker is about 80% busy, and for 2 s of every 10 the write class rises from 21 to 33% of its time. Between the
  bursts, update p99 was 11 to 40 ms. A purge costs about 190 us of worker time and an update 120, without a hot spot.
- "Purges slow to a fifth" is mostly the generator, whose retries replace arrivals. No purge was refused in any run.

## Choices

| Choice | Alternative | Reason |
|---|---|---|
| One limit on requests in flight, which falls with the standing delay | CoDel, or a gradient of response times | To a server, an open loop whose pool is full is a closed loop. The pools of `failover` and `overload` both give delays of 100 to 200 ms, depending on the machine, so only a count separates them. The bound of 1,024 is that policy, and no measurement yields it |
| The delay is the age of the newest finished request | The mean, or the age of the oldest | Queries that wait for an index build would shed all others. A 503 does not count as finished, or the refusals of a replica set would hide the delay |
| The same limit for each replica set | Fixed shares | A closed loop legitimately collects on the slowest set |
| 16 new requests in a class's FIFO at a time | A second queue with a lower weight | The rate follows the cost of whole requests without measuring it |
| Connections move to other threads only while requests are shed | Permanent HTTP threads | They cost 16% more CPU at 50,500 requests/s (7.3 cores against 6.3), and 21% at 10,000 (3.4 against 2.8), side by side |
| | Move them whenever a worker has a standing queue | A closed loop on 4 workers had 169,906 requests/s at 105 us, against 156,967 at 85, in one run each |

Moving connections adds capacity only because workers are half of the cores by default. A node without idle cores gains nothing from it.

The delay lags behind a growing queue. In the unit test's model, 20 requests/s under three times that load reach a latency of 8 s.
The copy that no quorum needs gets no backpressure, and can fall behind for as long as an overload lasts.

## Steps

Three nodes of 2 workers with 1M documents, at 50,500 requests/s and a surge to 108,200 for 20 or 40 s. Each row is one run on another otherwise idle guest with 32 vCPUs,
whose speeds differ. Later rows also contain changes to transport, storage and indexing. Steal is the mean, in cores.

| Step | Steal | Successes/s in the surge, mean and lowest | Read, update, purge, search p99 in it, ms | Update p99 before and after, ms |
|---|--:|--:|--:|--:|
| The limit, with refusals on the workers | 0.05 | 48,688, 42,153 | 76, 1,098, 3,244, 2,998 | 160, 211 |
| Permanent HTTP threads, not kept | 2.8 | 75,347, 66,693 | 61, 240, 350, 606 | 30, 45 |
| Refused connections move | 0.05 | 69,692, 52,966 | 48, 399, 664, 1,614 | 125, 13 |
| Writes also wait on their shard's worker | 0.65 | 64,148, 44,139 | 30, 506, 672, 375 | 229, 362 |
| All connections move under a standing queue, not kept | About 3 | 75,312, 42,270 | 43, 305, 897, 471 | 259, 13 |
| All connections move while requests are shed | About 7 | 71,983, 40,304 | 107, 1,098, 1,270, 385 | 342, not measured |

The third row passed `topology` (worst read p99 36.6 ms, no failure; an external timeout ended it before `verify`) and a `slow-node --fault HALF_CPU` of 22 s
(write p99 from 12.0 to 15.2 ms, searches from 39 to 61). The fourth passed a `slow-node` of 32 s, from 20.9 to 26.5 ms, but only through a worse healthy value.
Three pairs of closed loops for the permanent threads are void: one by steal, and two because the clusters ran side by side and stalled for seconds, probably on their one disk.

Profiles of the three lowest seconds of the last row showed a backlog of index batches in two of them. It runs in the write class, where one pass over the queue started only 16 writes.
Each long task now lets in 6 more requests; that was not measured by itself. In the third second the workers were half idle and read p99 was 453 ms.
Four runs had such a second, and the two with device figures were writing 440 to 840 MB/s. A stalled commit is the likely cause, and is unconfirmed.

Four runs with one worker on 10 cores of a shared machine served for profiles and comparison. At 25,000 requests/s and a surge to 54,000, the former rules had 21,724 successes/s,
and the first step 23,018. At 22,000 and 51,000, the fourth step had 28,131 and the fifth, with 2 to 9 cores of steal, 24,726.

## The scenarios with all steps

**`bin/scenario overload --capacity 72147` misses two conditions**, in one run with 0.04 cores of steal. The lowest second had 51,666 successes, against a limit of 57,718.
Write p99 afterwards was 2.05 times its healthy value. The purge bursts at 70% also still shed a few requests.

| Phase | Successes/s | Read p99, median and worst second, ms | p99 of writes, purges, searches, ms | Failures |
|---|--:|--:|--:|--:|
| Healthy, 30 s | 50,555 | 9.2, 18.6 | 110, 32, 112 | 39 |
| Overload, 60 s | 82,963 | 14.1, 25.7 | 436, 477, 635 | 1,514,725, none of them a purge |
| From 2 s after it, 30 s | 50,501 | 9.8, 16.5 | 225, 186, 202 | 317 |

The host then withheld 8 to 10 cores from that guest, and three shortened runs failed. They say nothing about a quiet machine.

| Run | Result |
|---|---|
| `heal --load-percent 50` | Read p99 over the limit in every second, and 623 failures through the majority in the split |
| `failover` | Read p99 of 4 s before any fault. An external timeout ended it before its report |
| `slow-node` | Read p99 of 510 ms before the fault |
