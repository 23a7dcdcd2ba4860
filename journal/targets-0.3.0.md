# The targets of 0.3.0

The runs are in `measurements-0.3.0.md`, `sixty-nodes-0.3.0.md`, `admission.md`, `limits.md` and `release-check-0.3.0.md`. No latency scenario ran three times in a row.

| Target | Measured | Met |
|---|---|---|
| `heal` at 70%: read p99 50 ms in every second | 56.6 ms in one second of the split; at most 39.7 in the heal | No |
| `heal` at 50% | One run, void by steal | |
| `failover` | 53.8 ms in one second; no failure | No |
| `topology` | 36.6 ms on an earlier build, without its `verify` | |
| A slow node: write p99 at most twice | 2.15 times with delay; 1.87 with half the CPU; a slow disk missed in one run of three | No |
| 150% overload: read p99 50 ms; successes above 80%; recovery in 2 s | 26 ms; 72% in the lowest second, 115% on average; write p99 2.05 times afterwards | No |
| Requests at their limits: no exit, probe p99 50 ms | No exit; 35 of the first 38 cases, in partial runs on a busy machine; the worst 230 ms | No |
| 300 orders/s, each saved within 2 s | 2.1 to 2.2 s in several runs, in their first seconds; probe p99 55 to 70 ms | No |
| At 70%: p99 of 5 ms for reads, 20 ms for writes and purges | 8, 90 and 178 ms | No |
| Device writes at most 2.5 times the documents | About 3 | No |
| No loss of throughput | 14% lower by the median, with overlapping ranges | No |
| 30,000 purges/s for 10 minutes | 26,500/s of small documents in `long-split`, without the main workload | No |
| 3.5 data packets per request on 60 nodes | 2.2 socket writes | Yes |
| 60 nodes, ordinary clients: read p99 50 ms, healthy and in a heal | 42 and 44 ms; 50.4 in the split | With 4M documents |
| The same, shard-aware, in each phase | 28, 33, 36 and 34 ms; 489,000/s was not tried | With 4M documents |
| Closed loop on 60 nodes: 380,000/s | 560,000/s | With 4M documents |
| The last run on 60 nodes has 400M documents | Only an earlier build, which missed the three rows above | No |
| 150 µs per request on 60 nodes | About 620 µs | No |
| Median search: 60 ms on 60 nodes, 10 ms on 3 | 58 ms; 8.6 to 9.6 ms | Yes |
| 75 µs per request on 3 nodes with 5M documents | 92 µs | No |
| 10 times MongoDB per core | 7.9 times; 1.66 times the first version | No |
| Figures of partitioned databases | Not measured on a quiet machine | |
| 20,000 and 100,000 simulator seeds | 145,000 | Yes |
| Recorded histories on one machine and with power loss; `long-split`; `index-crashes` | No violation, before the last two fixes | Yes |
| A 30-minute load | 29 minutes without a failure | Nearly |
| Upgrades and restores from 0.1.0 and 0.2.0 | 3 of 3 runs of `bin/scenario upgrade` from each | Yes |
| No other operation is slower than in 0.2.0 | A whole `_changes` takes 1.4 times as long, a search 1.3, a whole `_all_docs` 1.1 | No |
| The tests pass on 2 cores | Two scenarios of `ScenarioTest` fail there | No |

**Why 75 µs is missed.** Profiles of the closed loop led to the workers' own connections, the shared flush, cheaper tokenizing and a larger heap. The last one is flat:
about 14% is the system calls of sockets, 12% indexing and searches, 8% commits and other file work, and 4% garbage collection, and no method has over 3%.
Separate runs do not show the sum of the gains that each change had in its own comparison. G1 (8%) and longer intervals between polls (up to 6%) would cost read latency.

The layout changes are done, except that `PeerLink` still has five flags beside its state.
