# The write tail

Write p99 was 100 to 250 ms at 70% load, and 1 to 3 s on the majority side of a split. All figures below are single runs of the plain workload. Later runs also contain
changes to storage, search and barriers, so they do not isolate one change unless that is stated.

## Where writes waited

Temporary counters recorded, for each worker and second, the run time of each class, the queue delays, and the round trip and sync of each proposal.
Three nodes of one worker ran on 9 cores of a busy machine.

| Guess | Measurement |
|---|---|
| New writes wait while proposals and purges pass | Confirmed in a split. In a purge burst new writes waited up to 245 ms, and started work up to 49 ms |
| Colliding proposals back off | Wrong: under 5 retries a second, so `FIRST_COPY` was not tried |
| Commits are slow | Rarely: 2 to 5 ms on average |
| Not guessed | With a slow node, all tasks of the write class waited up to 110 ms in some seconds, on a half-idle loop. An index backlog ran in that class, as up to 128 tasks of 0.5 ms in its FIFO queue |

## Changes

| Change | Effect |
|---|---|
| The class `backlog`, and weight 32 for writes, by themselves | In a split at 70%, write p99 fell from 277 to 108 ms and purge p99 from 291 to 94. Search p99 rose from 430 to 717 |
| Weights of 16 for queries and 32 for the backlog | Not measured by itself |
| One call for the proposals of a loop iteration; a digest is computed once | Worker time of an edit on all copies, without HTTP: 84 to 65 us, of which compression took 13 and 12. The document cache and cheaper reads arrived in between, and explain about 6 us |
| A call is dropped once its timeout passes in a queue | Bounds the proposals on a lagging copy to 2 s. Only a unit test |
| 32 queries at a time for 5 s after writes were shed | Search p99 in `overload` fell from 2,818 to 1,057 ms, together with the next row |
| No early hedge of a preferred copy that answered in time within 400 ms | Not measured by itself |
| A returning node is avoided for 2 s | **No gain**: the second of the resume had a read p99 of 58 ms before and 56 after. Its cause is unknown |

Before compression arrived, an edit took 65 us in a run with two workers. The remaining profile is flat: no method outside compression and file reads takes 2 us. A purge by revision still takes about 180 us,
of which its two audit log lines take 22.

| Not built | Why |
|---|---|
| Refuse writes at a standing delay of 50 ms | A closed loop and a cold start have that delay, and must get no failure |
| Omit a lagging peer | It would refuse the next edits of those keys, and each repair costs more than a proposal |
| Queue proposals with new requests, by age | In a split each write would wait twice, once with its lock |
| A bounded share for purges | It moves the wait of a burst to the purges, which have the same limit |

## Scenarios

An idle machine with 32 vCPUs ran three nodes of 2 workers with 500,000 documents, in shortened phases. The first run had the counters. Each column uses its own capacity.
Cells are the p99 of reads, writes, purges and searches in ms.

| | `fd3f0226`, capacity 48,814/s | `3a8d4812`, capacity 55,750/s |
|---|---|---|
| 70% load, best of three windows for writes | 8, 13, 28, 231 | 7, 11, 17, 31 |
| The worst | 9, 15, 23, 239 | 12, 27, 47, 82 |
| One node paused | 10, 30, 46, 336 | 15, 420, 287, 770 |
| One node killed | 10, 19, 29, 257 | 15, 172, 132, 631 |
| `failover` | Missed one second, 58 ms | Missed one second, 56 ms |
| 150% load | 17, 623, 623, 2,818 | 19, 586, 522, 1,057 |
| `overload` | Missed searches, and one second of reads | Missed searches, and two seconds of reads |
| `slow-node`, with a delay | Passed: writes from 12 to 14, searches from 28 to 50 | Not run |
| `limits`, ten cases | All met; the worst probe p99 was 37 | Not run |

No request failed through the remaining nodes in `failover`. Why two nodes kept up in the first run and not in the second was not measured. The probable cause is saturation: the rate was 14% higher, and
two nodes have about three quarters of the capacity. In the first overload, single index tasks took up to 45 ms on a loop, which may explain its slow second.

On the 9 busy cores, where loops waited for a core for 15 to 60% of the time, `limits` missed 9 of 11 and 4 of 9 cases. One `heal` was overloaded from its start, and one `overload`
had not recovered 14 s after its surge. Another 24 cases of `limits`, on less data, had no failed request, and five exceeded 50 ms.
