# Measurements for 0.3.0

Every run is listed, failed ones included. Each section ran on a new, otherwise idle KVM guest with 32 AMD EPYC vCPUs and one virtual disk,
which held three nodes and the generator. Compare figures only within a section. Steal is the CPU time that the host withheld, in cores.
Device writes are those of the whole guest, from `/proc/diskstats`. Release 0.2.0 is `2367378`.

## First comparison with 0.2.0, at `2b9c443`

```sh
DOCUMENTS=1000000 WORKERS=4 bin/measure-workload CHECKOUT OUTPUT_DIRECTORY \
  closed:closed:38:15 'open:70:3:12:--connections 4096' prof:closed:2:9
```

One run each, with no failure or wrong answer. `perf record` was started during the last step, but its report had no samples.

| Step | Version | Requests/s | µs per request | p99 of read, update, purge, ms | Median search, ms | Device MB/s | Flushes/s | Steal |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Closed loop | 0.2.0 | 138,167 | 100.1 | 35, 48, 51 | 107 | 590 | 941 | 1.81 |
| | `2b9c443` | 140,218 | 98.5 | 17, 87, 151 | 146 | 405 | 2,573 | 0.09 |
| 70% | 0.2.0 | 96,735 | 114.1 | 59, 59, 34 | 48 | 539 | 2,352 | 1.13 |
| | `2b9c443` | 97,992 | 112.5 | 13, 93, 200 | 20 | 384 | 3,951 | 0.02 |
| Second closed loop | 0.2.0 | 142,444 | 89.9 | 31, 47, 41 | 82 | 716 | 1,351 | 2.49 |
| | `2b9c443` | 154,073 | 89.5 | 16, 63, 226 | 121 | 491 | 2,724 | 0.01 |

## Failover and overload, at `e5d301e`

The capacity of 0.2.0 with the scenarios' 2 workers per node is the `Capacity` line of its own scenarios: 66,295 requests/s with proxies
(`bin/scenario heal`, steal 0.14) and 72,147 without (`bin/scenario failover`, steal 0.03). All later sections use these two values.

**`bin/scenario failover --capacity 72147` misses "no failed request"**, which 0.2.0 met, and meets the read limit, which 0.2.0 missed.
An external timeout of 235 s ended the run after the load and before the result of `verify`. Steal was 0.08.

| Through the other nodes | Read p99, median and worst second, ms | Write p99, ms | Failures | Of them writes, searches |
|---|--:|--:|--:|--:|
| Healthy, all nodes | 10.6, 17.2 | 140 | 19 | 1, 17 |
| Paused | 14.2, 25.6 | 754 | 147 | 4, 138 |
| Resumed | 14.1, 34.0 | 467 | 4,696 | 2,847, 219 |
| Killed | 14.2, 20.5 | 979 | 59 | 0, 59 |
| Restarted | 11.8, 20.4 | 299 | 58 | 3, 51 |

**`bin/scenario overload --capacity 72147` fails.** The offered load rose from 50,502 to 108,220 requests/s. Steal was 0.01.
Every failure was a 503, but the nodes refused only 10,700 requests/s, so the rest of the excess waited for connections in the generator.
The lowest second had 50,553 successes, against a limit of 57,718.

| Phase | Successes/s | Read p99, median and worst second, ms | Write p99, ms | Search p99, ms | Failures |
|---|--:|--:|--:|--:|--:|
| Healthy, 30 s | 50,525 | 9.8, 15.8 | 94 | 297 | 6 |
| Overload, 60 s | 59,068 | 18.6, 50.7 | 33,817 | 3,686 | 643,434 |
| From 2 s after it, 30 s | 57,402 | 17.0, 28.8 | 51,380 | 1,483 | 340,814 |

## Heal and the main workload, at `d736ec7`

**`bin/scenario heal --capacity 66295` passes**, in one run of full length at 46,406 requests/s. Steal was 0.08, and 5.0 in its worst second.
The copies converged in 29.6 s. No read or purge failed. The scenario sets no condition on its first 20 s, in which the JVMs are cold.

| Phase | Read p99, median and worst second, ms | Seconds over 50 ms | p99 of writes, purges, searches, ms | Failures | Of them writes, searches |
|---|--:|--:|--:|--:|--:|
| Before the split | 20.6, 368.6 | 3 of 20 | 979, 2,490, 9,765 | 30,205 | 5,656, 1,423 |
| Split, majority | 9.8, 25.1 | 0 of 300 | 176, 404, 231 | 29 | 5, 23 |
| First 2 s, majority | 22.0, 22.0 | 0 of 2 | 125, 172, 226 | 0 | |
| First 2 s, returning node | 15.8, 15.8 | 0 of 2 | 85, 139, 166 | 0 | |
| Rest of the catch-up | 13.4, 22.4 | 0 of 28 | 134, 680, 522 | 2,274 | 1,597, 79 |
| Afterwards | 9.7, 17.3 | 0 of 150 | 34, 43, 90 | 0 | |

The versions then alternated, each run on a new cluster. No answer was wrong, and steal was at most 0.17. The runs are short, and have 1M documents instead of 5M.

```sh
DOCUMENTS=1000000 WORKERS=4 bin/measure-workload CHECKOUT OUTPUT_DIRECTORY closed:closed:40:10 'open:70:2:10:--connections 4096'
```

| Step | Measure | 0.2.0, runs 1 to 3 | `d736ec7`, runs 1 to 3 |
|---|---|--:|--:|
| Load | Seconds | 9; 9; 9 | 9; 9; 10 |
| Closed loop | Requests/s | 156,439; 155,783; 153,793 | 145,808; 147,778; 145,751 |
| | CPU per request, µs | 89.0; 88.6; 90.0 | 96.6; 93.6; 96.8 |
| | Background CPU after the 50 s, s | 27; 13; 15 | 1; 1; 1 |
| | Read p99, ms | 26; 48; 47 | 15; 15; 15 |
| | Update p99, ms | 65; 52; 54 | 85; 75; 77 |
| | Purge p99, ms | 62; 57; 66 | 139; 164; 184 |
| | Device MB/s | 568; 679; 656 | 394; 569; 396 |
| | Written documents/s | 38,888; 38,527; 38,203 | 36,199; 36,674; 36,047 |
| | Flushes/s | 807; 1,539; 1,298 | 3,299; 3,393; 3,274 |
| | Failures | 0; 0; 0 | 0; 56; 0 |
| 70% of its own closed loop | Requests/s | 109,401; 109,212; 107,618 | 101,844; 103,165; 101,832 |
| | CPU per request, µs | 100.9; 96.2; 106.2 | 113.6; 115.1; 117.1 |
| | Read p99, ms | 69; 55; 70 | 14; 14; 13 |
| | Read p99 of the worst second, ms | 222; 100; 183 | 17; 30; 18 |
| | Update p99, ms | 64; 52; 70 | 262; 162; 86 |
| | Purge p99, ms | 27; 34; 60 | 428; 436; 406 |
| | Median search, ms | 45; 42; 56 | 57; 24; 31 |
| | Device MB/s | 589; 536; 557 | 431; 374; 432 |
| | Written documents/s | 27,269; 27,120; 26,685 | 24,790; 25,416; 24,893 |
| | Failures | 0; 0; 28 | 2,366; 1,433; 2,429 |

By the medians, **throughput is 6% lower and CPU per request 9% higher than in 0.2.0**, so the target of 75 µs is missed. The work that 0.2.0 defers
explains about 2 µs of the 7.6. Reads are faster at p99, and writes and purges slower. Device writes are 2.4 times the document bytes (3 copies of 1.5 KB) in the
closed loop, against 3.8, and 3.9 times at 70%, against 4.6.

## Limits, at `d736ec7`, on a busy machine

**`bin/scenario limits` fails in 12 of 38 cases.** This guest was not idle: its load average was 44 at the start and 89 at the end. No node exited, and the
probe's control had a p99 of at most 10.4 ms.

| Case | Probe p99, ms | Failed probe reads |
|---|--:|--:|
| `large-unread-gets` | 3,686 | 705 |
| `large-purge`, which follows it | 3,277 | 2 |
| `largest-trees` | 934 | 0 |
| `replicators` | 340 | 0 |
| `largest-documents` | 192 | 0 |
| `many-text-indexes`, `small-unread-feeds`, `bulk-under-feeds`, `small-unread-all-docs` | 90, 84, 79, 74 | 0 |
| `bulk-docs`, `small-unread-gets`, `id-orders` | 53.8, 53.2, 50.2 | 0 |

## Failover, overload and a slow node, at `38232ce`

One run each, after `c884eaf` changed the shedding. Steal was at most 0.04.

**`bin/scenario failover --capacity 72147` passes.** No request failed through the other nodes.

| Through the other nodes | Read p99, median and worst second, ms | p99 of writes, purges, searches, ms |
|---|--:|--:|
| Healthy, all nodes | 10.8, 20.9 | 122, 428, 272 |
| Paused | 10.5, 18.3 | 143, 221, 545 |
| Resumed | 9.7, 22.1 | 166, 385, 430 |
| Killed | 10.7, 29.6 | 303, 406, 354 |
| Restarted | 12.4, 16.9 | 131, 207, 397 |

**`bin/scenario overload --capacity 72147` misses two conditions.** The lowest second had 42,025 successes, against a limit of 57,718, and
search p99 exceeded 1 s. Reads and the recovery meet theirs. Of the successes in the overload, 37,579/s were reads, 1,838/s first attempts of writes,
85/s purges and 381/s searches; the generator counts its retries of refused requests separately.

| Phase | Successes/s | Read p99, median and worst second, ms | p99 of writes, purges, searches, ms | Failures |
|---|--:|--:|--:|--:|
| Healthy, 30 s | 50,489 | 10.5, 14.6 | 185, 483, 299 | 32 |
| Overload, 60 s | 48,787 | 15.1, 32.3 | 774, 2,507, 3,047 | 3,566,240 |
| From 2 s after it, 30 s | 50,458 | 9.3, 11.0 | 27, 29, 60 | 0 |

**`bin/scenario slow-node --capacity 66295` misses one condition**, with 100 ms of delay: write p99 through the other nodes rose from 12.0 to 26.9 ms, more than
twice. Search p99 rose from 34.3 to 53.8 ms. The worst second had a read p99 of 10.4 ms, and no request failed.

## Main workload on 5M documents, at `4a13f29f`

The versions alternated, 0.2.0 first, each run on a new cluster and with the generator of `4a13f29f`. No answer was wrong, and steal was at most 0.16.

```sh
DOCUMENTS=5000000 WORKERS=4 bin/measure-workload CHECKOUT OUTPUT_DIRECTORY closed:closed:60:20 'open:70:2:12:--connections 4096'
```

| Step | Measure | 0.2.0, runs 1 to 3 | `4a13f29f`, runs 1 to 3 |
|---|---|--:|--:|
| Load | Seconds | 62; 51; 59 | 62; 45; 51 |
| Closed loop | Requests/s | 125,450; 137,660; 136,767 | 97,813; 116,975; 140,243 |
| | CPU per request, µs | 100.3; 91.7; 87.1 | 115.0; 92.1; 89.6 |
| | Background CPU after the 80 s, s | 10; 6; 3 | 3; 1; 1 |
| | Read p99, ms | 22; 33; 21 | 13; 12; 14 |
| | Read p99 of the worst second, ms | 28; 82; 71 | 15; 13; 19 |
| | Median update, ms | 33; 23; 33 | 55; 48; 28 |
| | Update p99, ms | 100; 99; 74 | 145; 110; 130 |
| | Purge p99, ms | 111; 86; 68 | 209; 151; 97 |
| | Device MB/s | 465; 480; 446 | 326; 396; 494 |
| | Written documents/s | 31,125; 34,294; 33,853 | 24,233; 28,996; 34,879 |
| | Flushes/s | 525; 1,036; 683 | 325; 413; 1,387 |
| | Failures | 0; 0; 0 | 0; 0; 0 |
| 70% of its own closed loop | Requests/s | 87,736; 96,382; 95,513 | 68,566; 81,824; 98,135 |
| | CPU per request, µs | 110.7; 106.0; 108.5 | 146.1; 118.5; 137.5 |
| | Read p99, ms | 13; 33; 59 | 7.3; 8.4; 11 |
| | Read p99 of the worst second, ms | 22; 89; 106 | 9.1; 11; 30 |
| | Update p99, ms | 129; 143; 504 | 15; 90; 178 |
| | Purge p99, ms | 152; 85; 561 | 22; 178; 266 |
| | Median search, ms | 95; 77; 51 | 13; 13; 38 |
| | Search p99, ms | 492; 938; 1,417 | 36; 79; 569 |
| | Device MB/s | 304; 385; 449 | 250; 303; 481 |
| | Written documents/s | 21,798; 23,937; 23,581 | 17,008; 20,303; 24,068 |
| | Flushes/s | 819; 1,828; 2,246 | 1,784; 1,843; 842 |
| | Failures | 0; 0; 653 | 0; 0; 2,605 |
| Both | Longest garbage collection pause, ms | 0.2; 0.5; 1.9 | 0.4; 0.1; 0.4 |

By the medians of the closed loop, **throughput is 14% lower than in 0.2.0, and CPU per request is equal at 92 µs**, so the target of 75 µs is missed. The ranges overlap.
The two slow runs had the fewest flushes and the slowest updates. That suggests a limit of the shared disk, but flush latency was not recorded.
At 70%, CPU per request is 27% higher, and no run meets the p99 targets of 5 ms for reads and 20 ms for purges. The rates of that step differ between the runs.

## The first version and MongoDB, at `f3fa0342`

Three alternating rounds in a closed loop. MongoDB had no text index and no queries. No request failed, and no answer was wrong.

```sh
export ROUNDS=1 DOCUMENTS=100000 DURATION=20   # one round
WARMUP=40 bin/compare-peers PEERS CHECKOUT_OF_e7aba46
WARMUP=60 bin/compare-peers PEERS purgedb
WARMUP=8 bin/compare-peers PEERS mongodb
```

| System, rounds 1 to 3 | Requests/s | CPU per request, µs | Read p99 of the worst second, ms | Steal |
|---|--:|--:|--:|--:|
| `f3fa0342` | 155,983; 152,649; 149,648 | 83.2; 85.9; 87.4 | 13; 14; 14 | 0.04; 0.11; 0.04 |
| `e7aba46` | 94,343; 99,600; 102,668 | 146.8; 142.3; 133.8 | 336; 175; 120 | 0.20; 0.21; 0.06 |
| MongoDB 8.3.7 | 23,022; 26,219; 22,657 | 679.1; 644.6; 789.7 | 24; 41; 24 | 1.01; 0.17; 0.07 |

By the medians, the first version takes **1.66 times** the CPU per request and MongoDB **7.9 times**, so the target of 10 times MongoDB is missed.

## Heal, failover and a slow node, at `c4e2fefe`

One run each, of full length. Steal was at most 0.07. **Three of the four runs fail, each on one condition.**

| `bin/scenario` | Result |
|---|---|
| `heal --capacity 66295` | **Fails**: read p99 was 56.6 ms in second 260 of the split. The copies converged in 26.6 s |
| `failover --capacity 72147` | **Fails**: read p99 was 53.8 ms in the second of the resume |
| `slow-node --capacity 66295` | **Fails**: write p99 rose from 10.6 to 22.8 ms, more than twice |
| `slow-node --capacity 66295 --fault HALF_CPU` | Passes: write p99 rose from 10.6 to 19.8 ms |

| Scenario | Phase | Read p99, median and worst second, ms | p99 of writes, purges, searches, ms | Failures |
|---|---|--:|--:|--:|
| Heal | Before the split, cold | 10.0, 163.8 | 1,819, 2,212, 4,915 | 1,589 searches |
| | Split, majority | 10.7, 56.6 | 1,860, 905, 1,606 | 311, of them 2 writes and 306 searches |
| | First 2 s, majority | 39.7, 39.7 | 447, 358, 365 | 0 |
| | First 2 s, returning node | 17.7, 17.7 | 322, 332, 334 | 0 |
| | Rest of the catch-up | 12.4, 25.0 | 129, 360, 163 | 0 |
| | Afterwards | 8.4, 17.2 | 29, 55, 65 | 0 |
| Failover, other nodes | Paused | 9.8, 16.9 | 158, 214, 131 | 0 |
| | Resumed | 9.2, 53.8 | 436, 412, 500 | 0 |
| | Killed | 10.8, 25.7 | 219, 245, 205 | 0 |
| | Restarted | 11.1, 23.4 | 163, 120, 322 | 0 |
| Delay, other nodes | Healthy | 6.7, 11.5 | 10.6, 16, 32 | 0 |
| | Slow | 7.5, 12.1 | 22.8, 34, 55 | 0 |
| `HALF_CPU`, other nodes | Healthy | 6.2, 10.9 | 10.6, 17, 30 | 0 |
| | Slow | 13.4, 21.5 | 19.8, 30, 49 | 0 |

Write p99 during the split was ten times that of the run at `d736ec7`. The cause is unknown; disk latency was not recorded.

## Not measured here

- `overload` after `38232ce`; `heal` at 50%; three consecutive runs of any scenario.
- `topology`, and `limits` on an idle machine.
- CouchDB, and a CPU profile.
