# The CPU scheduler

In 0.2.0 each loop had one FIFO. A read waited behind every write, index batch and catch-up page that was queued before it, so at 92%
utilization its p99 was that of the whole queue, although reads are a quarter of the work. `latency.md` has the throttles that were added one by one.

## Choices

| Choice | Alternative | Reason |
|---|---|---|
| Stride scheduling by measured time | Strict priorities | Catch-up and erasure would starve on a saturated node |
| | Round robin by task count | Tasks take from 1 us to 2 ms |
| The class is a property of the thread, and `execute`, timers, offloads and calls copy it | A context parameter | It would change nearly every signature. The cost: a continuation of a shared future runs in the class of whoever completes it, so commits, barriers and indexing set their class themselves |
| New requests have their own queue, with a quarter of the class's weight | One queue per class | A write has about six steps on three nodes. In one queue each step waits for the whole backlog, while the key's proposal lock is held |
| Reads and control messages run when they arrive | Queue them too | Their queue would be served first anyway |
| Shed after 100 ms of standing delay, lower classes at half of the limit | A limit on requests in flight, as in 0.2.0 | No count fits both 3,000 slow downloads and 3,000 bulk uploads |
| A call carries its timeout, and the receiver counts from the arrival | An absolute deadline | The clocks of two nodes need not agree (I7) |

The alternatives were not built.

## Wrong at first

- A queue that had just become empty lost its saved time when its own task queued the next step. With 2 ms catch-up tasks beside 10 us writes, the
  shares were 9.4 to 1 instead of 8 to 1. The running queue now counts as active.
- **A delay limit alone did not work.** At 200 ms for writes, `failover` refused up to 4,696 requests in a phase, where 0.2.0 refused none. In `overload` the same limit was too
  high: the admitted writes held nearly every connection before it was reached, so the excess waited in the client, and write p99 was still 51 s half a minute after the end.
  The limits are now 1 to 1.5 s, and a standing delay of 20 ms bounds the writes and queries in flight at 1,024. That is a count again, as in 0.2.0, and it lies between the
  connections per node of the two scenarios. A client with fewer connections than that gets delay instead of 503.

  Shortened `overload` runs, each on another 8-core machine that held three nodes of one worker and the generator. All missed the conditions during the overload:

  | Version | Write or search p99 in the overload | Failures from 2 s after its end |
  |---|--:|--:|
  | Refusals have the weight of reads | 7.6 s | 616 |
  | The same with the bound of 1,024, two runs | 2.4 and 4.4 s | 0 and 0 |
