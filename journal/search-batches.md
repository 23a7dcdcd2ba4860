# The fixed cost of a search, and batches

## Problem

A search for a unique term took 0.3 to 0.6 ms of CPU, of which a tenth was index code. Every global search visits every worker of a replica set, so a node pays that four times. The guess was wake-ups and hand-offs between threads.

## Where it goes

All figures are the CPU of the server processes without their compilers, on 100,000 documents. **The machine was oversubscribed up to five times,** so only neighbouring figures compare.

| One node, one worker | µs | Context switches |
|---|--:|--:|
| The first 2,000 searches | 1,650 | 2.3 |
| Back to back, after 30,000 | 67 | 1.0 |
| A document read, back to back | 38 | 1.0 |
| 1,000 searches a second | 172 | 1.6 |
| 500 searches a second | 378 | 2.0 |
| 500 document reads a second | 180 | 1.6 |

So the guess was wrong for one worker: a warm search has no hand-off. The rest is unfinished compilation and cold CPU caches, and its profile is flat.

On three nodes with four workers each, a search at 500 a second took 3.7 ms in all, and 2.2 ms at about 1,100 a second. `send` was 20%, `epoll_pwait2` 15% and wake-ups 7%; the index was 6%.
Each worker polls a peer for its barrier. Beside writes it also catches up its index and confirms its changes. Overlapping searches share all three, which is why a higher rate is cheaper.

## Options

| Option | Verdict |
|---|---|
| One barrier for all workers of a node | It trades messages for hand-offs on both nodes, and changes the protocol that keeps purged documents out of results. Not built |
| A search waits for the next multiple of 8 ms only while another one runs | No gain (2.5 to 2.8 ms, and 34 switches): after a batch has finished, the next search starts alone |
| **Batches begin with an overlap, and continue while each has several searches** | Built, as `search_batching`. One client never waits |
| Keeping the last index's analyzer | Done. Its constructor was 1.3% of the profile |

| 500 searches a second on three nodes, alternately, ms | Off | On |
|---|---|---|
| Without writes | 3.25, 3.56, 3.21 | 2.65, 2.60, 2.94 |
| With 400 writes a second, which the figures include | 4.44, 4.24 | 4.30, 3.93 |

A third pair with writes was discarded, because the machine could not hold the rate.

**The setting is off.** It gains 18% without writes and 5% with them, because a busy node already forms batches. It adds up to 8 ms to each search, and limits each of a few closed-loop clients to 125 searches a second.
It was not measured on a large cluster, where it is most likely to pay.

## What remains

- **The target, half the cost of a unique term, is missed.**
- **Abandoned steps.** A search that exceeds its read budget on the event loop starts its second step again on another thread. On 1M documents that hit 17% of the phrases of two words and 77% of the Thai ones.
  Without the budget the mix took 9% less, which is within the noise. An estimate of the reads, or a step that can resume, would save that without longer stalls.
