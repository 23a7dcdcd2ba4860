# The targets of 0.3.0

The runs are in `measurements-0.3.0.md`, `sixty-nodes-0.3.0.md` and `release-check-0.3.0.md`. No scenario ran three times in a row.

| Target | Measured | Met |
|---|---|---|
| `heal` at 70%: read p99 50 ms in every second | 25 ms, before the last change to shedding | Once |
| `heal` at 50%; `topology`; a node with a slow disk or half its CPU | Not measured on a quiet machine | |
| `failover` | 30 ms, no failure | Once |
| A node with 100 ms of delay: write p99 at most twice | 2.2 times; reads and searches within their limits | No |
| 150% overload: read p99 50 ms; successes above 80%; recovery in 2 s | 32 ms; 58% in the lowest second; recovers | No |
| Requests at their limits: no exit, probe p99 50 ms | No exit; 26 of 38 on a busy machine, the worst 3.7 s | No |
| 300 orders/s, each saved within 2 s | Longest 139 ms beside 4,000 requests/s; 2.5 s on an overloaded machine | Once |
| At 70%: p99 of 5 ms for reads, 20 ms for writes and purges | 14, 162 and 428 ms | No |
| Device writes at most 2.5 times the documents | 2.4 in the closed loop, 3.9 at 70% | Partly |
| No loss of throughput | 6% lower | No |
| 30,000 purges/s for 10 minutes; a 30-minute load | Not measured | |
| 3.5 packets per request on 60 nodes | 2.7 | Yes |
| 60 nodes, ordinary clients: read p99 50 ms, healthy and in a heal | 54 and 110 ms; a later split collapsed | No |
| The same, shard-aware, in each phase | Without a defective generator 47 ms healthy and 43 after a kill; 2 s in the split, 243 ms in the heal | No |
| Closed loop on 60 nodes: 380,000/s | 222,000/s at 401M documents | No |
| 150 µs per request on 60 nodes | 677 µs | No |
| Median search: 60 ms on 60 nodes, 10 ms on 3 | 72 ms; 13 ms on an earlier build | No |
| 75 µs per request on 3 nodes with 5M documents | 97 µs with 1M | No |
| 10 times MongoDB per core | Not measured; 0.2.0 had 8.2 and used less CPU | No |
| 20,000 and 100,000 simulator seeds | 40,000 on the final server code | The first |
| Recorded histories on one machine and with power loss | No violation | Yes |
| Upgrades and restores from 0.1.0 and 0.2.0 | 14 of 14 upgrades, 8 with restores; the script is not in the repository | Yes |
| Timing against the first version, and of the other operations | Not measured | |

Of the layout changes, these are not done: `storage/{compaction,erasure}` and `index/buffer`, which would form package cycles, the simulator in `src/main`
with a `test-support` module, and one Bloom filter and varint writer.
