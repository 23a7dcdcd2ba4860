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
