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
