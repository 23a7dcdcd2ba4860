# Request classes in the open loop

## Problem

The generator had one sequence of arrivals and one pool. Slow writes could hold every connection, which it reported as read
latency. A refused read counted as fast. A failure paused its connection, and retries came on top of the arrivals, so a server
that shed load changed the offered load. Percentiles of several generators could not be combined.

## Decisions

- Each class has its own pool and its own Poisson arrivals. One sequence with a queue per class was rejected without a trial:
  the queue is unbounded, and an operation claims its document when it is created.
- Ejection depends on reads, not on `/_up`, so it works with every driver and does not trust the server. It takes 1 s, and the
  reads of that second stay in the result. Ejection could hide a node that refuses reads, so the scenarios count a second
  without a read through a node as over the limit.
- The report holds a histogram of each operation for each second. `merge` aligns them to the nearest second, so the
  bounds of a range are exact to 0.5 s.
- A run starts the ids of its empty slots above those of earlier runs. Before, it could create a purged id again, and assumed
  generation 1 for it.
