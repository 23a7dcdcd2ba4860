# Headroom for the loss of a node

**Problem.** At 70% of the capacity, the majority of a split had a write p99 of 365 to 530 ms and a search p99 of 1 to 1.6 s.

## Where requests waited

Temporary counters recorded, for each loop and second, its CPU and run-queue time, the run time and queue delays of each work class, and the durations of syncs, barriers and
confirmations. A watchdog took the stack of every loop that had not polled for 12 ms.

| Guess | Measurement |
|---|---|
| Requests wait for timeouts towards the dead peer | Wrong. It is unresponsive after 40 ms, and the slow seconds recurred throughout the split |
| Commits are slow | Wrong. The slowest sync of a slow second took 13 to 23 ms |
| Long tasks stall the loops | Wrong. A whole run had 8 samples |
| Catch-up takes too much | Wrong. It had 8 to 18% of a loop in its slow seconds, and the split was worse than the catch-up |
| **The workers of the two remaining nodes are saturated** | They were 97 to 100% busy. In each purge burst, writes queued for up to 560 ms and each step of a query for up to 580 ms |

Meanwhile two thirds of the machine's cores were idle. Two nodes have about 76% of the workers' capacity ([latency](latency.md#what-remains)), whatever a request costs, so no
saving of CPU and no scheduling order can remove this queue.

## Options

| Option | Verdict |
|---|---|
| Shed searches while a node is missing | No request may fail |
| Permanent HTTP threads, or HTTP threads whenever a worker has a queue | [Measured before](admission.md#choices): 16 to 24% more CPU for each request. A cluster that runs at 70% of that higher capacity again has no reserve |
| **HTTP threads while a shard lacks a current copy** | Chosen |

Sockets and HTTP are a third of a worker's time, and the load that a survivor gains is about as large. So two nodes with HTTP threads serve about what three serve without them,
and a capacity that was measured on a healthy cluster still holds after a failure. This is a reserve and no saving: it uses the cores that the default of one worker for two cores
leaves. A node with fewer cores gains nothing.

`RedundancyMonitor` samples the state five times a second. It outlasts its cause by that cause's duration, up to 10 s, so a peer that is silent for 50 ms moves the connections for one period.

## Result

An idle guest with 32 vCPUs ran three nodes of 2 workers on 500,000 documents, with a split of 35 s and faults of 10 s. These are single runs, each at 70% of its own capacity. Steal time was at most 0.3%,
and the echo's p99 at most 2.8 ms. Cells are the p99 of reads, writes, purges and searches in ms.

| | Without the reserve | With it |
|---|---|---|
| `heal`, capacity | 51,069/s | 59,148/s |
| Split, majority | 18, 528, 540, 1,572 | 8, 14, 24, 163 |
| First 2 s of the heal | 24, 186, 121, 1,196 | 15, 30, 50, 149 |
| Rest of the catch-up | 15, 182, 180, 1,269 | 11, 17, 24, 106 |
| Converged after | 11.4 s | 4.6 s |
| `failover`, capacity | 61,230/s | 65,932/s |
| Paused | 14, 151, 117, 774 | 8, 15, 24, 274 |
| Killed | 15, 419, 317, 1,261 | 8, 17, 25, 49 |
| Restarted | 15, 251, 155, 1,687 | 8, 15, 24, 84 |

The workers of the majority were then 70 to 85% busy, and their HTTP threads 50 to 60%.

## Further causes

The same traces showed these. Each has a deterministic test that fails without its fix, except the last two. None was timed by itself.

| Cause | Evidence | Fix |
|---|---|---|
| Each index task started up to four batches, and each of those queued another task. The tasks multiplied for as long as a backlog lasted | After a restart, every step of a query waited 200 to 460 ms behind them. In the test, 300 batches preceded a new task, against 8 | One such task for each class |
| A busy copy fetches a change for a barrier before it reaches the proposal, and then refuses that. The proposer pushed the state to it again | 5,099 pushes for 5,368 edits in one second of `limits` | A refusal carries the copy's digest |
| Half of the majority [did not avoid a returning node](peer-health.md#one-rule-for-hedges) | A simulator test | The outage is recorded for the node |
| The returning node avoided its peers as much as its own stale copy, and so used that first | 151 read repairs a second on it, against 31 on a peer | A stale local copy ranks below an avoided peer |
| An edit is saved on one current copy and the returning one, while its proposal waits on the other. A read of the two current copies then needed a repair, which takes five round trips in all | Reasoned from the slow second of a resume, in which writes queued for 380 to 580 ms | The second round also asks the avoided copy, and does not wait for it |
| After a restart, catch-up (weight 2) competed with the replay of the indexes (32) | It had 1 to 3% of the loops for 15 s, during which the majority was 90 to 100% busy | Weight 32 on a worker with a stale copy. Its sources keep 2 |
| Proposals are encoded at the end of an iteration, so several of 8 MiB were copied and checksummed without a poll between them | Stacks of `limits --cases largest-documents` | A large proposal is its own task. Probe p99 was 96 ms on 8 busy cores before, and 48 ms on 16 after, which does not separate the two |

## Capacity

The capacity step of `heal` had read 47,800 requests/s, against 66,295 in an earlier release. On idle machines, commits that differ in no request path measured 51,069 and 59,148 in `heal`, and 44,765 and 58,453 in `failover`.
One such step therefore shows no regression; the [alternating runs](request-cpu.md#result) are the evidence.

## The scenarios

These are single runs on idle guests with 32 vCPUs, at `c98fd5ff` unless a row names another commit. That code also has a shorter path for queries and a shorter deferral of indexing, which explain
part of the gain of searches. Shortened runs had 400,000 documents and a warm-up of 11 s. The echo's p99 was at most 3 ms, and steal time at most 0.1%, but 3.5% in `overload`.

| Scenario | Capacity | Result | p99 of reads, writes, purges and searches, ms |
|---|--:|---|---|
| `heal`, split of 35 s | 48,950/s | Passed; converged in 3.2 s | Split 8, 16, 28, 39. First 2 s 14, 25, 34, 68. Catch-up 10, 17, 34, 54 |
| The same at `b67b1b51` | 58,853/s | Passed; 4.5 s | Split 7, 14, 43, 28. First 2 s 13, 23, 40, 49. Catch-up 11, 20, 26, 91 |
| `failover`, unchanged | 55,990/s | Passed; worst second 30 ms | Paused 8, 19, 33, 278. Resumed 11, 106, 161, 182. Killed 7, 17, 47, 136. Restarted 9, 22, 33, 73 |
| `failover`, faults of 10 s, twice at `b67b1b51` | 58,453 and 44,765/s | Passed with 44 ms; **missed** with 61 ms at the pause and 53 at the resume | The second run also had the [late port](restart-latency.md#listening-later), and was saturated before its first fault |
| `overload`, 15 s | 42,846/s | Passed; worst second 29 ms | 15, 520, 274, 290 |
| `slow-node`, 20 s, at `b67b1b51` with the late port | 47,288/s | Passed | Healthy 9, 13, 22, 29. Slow 9, 22, 37, 41 |
| `limits`, eleven cases at `b67b1b51` | | `largest-documents` **missed** | |
| That case, three times | | Met, at 20, 23 and 31 ms | |

`b67b1b51` lacks the last four fixes of the table above.

**Open.**

- Only `failover` ran at its full size, once.
- Searches have a p99 of 300 to 490 ms in the second in which a node fails, and had 909 ms in one second of the last catch-up. Neither was traced.
- The capacities of these runs are mostly below those of the first comparison, 51,000 to 68,000. The machines and the data sizes differ, and no alternating runs were made, so a regression is not excluded.
