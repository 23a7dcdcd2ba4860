# The cost of erasure rules

Orders became rules in each copy, edits pass a new pipeline, and requests take a lease. These runs compare the result with release 0.4.0 (`ed9c8653`).

- Without orders, they show neither a cost nor a gain. Runs of one version differ by 20%, so a smaller change would be missed.
- With 1,000 standing selector orders, the median throughput is 12% lower and a request takes 13% more CPU. Two of three pairs lost 18% and 23% of the throughput.
- A selector order is `saved` in under half the time, and an order by 100,000 ids 14% sooner.
- No run had a wrong answer. The generator checked every answer, but did not read all ids back afterwards (`--verify none`).

Each of the two series ran on a separate, otherwise idle machine with 32 AMD EPYC vCPUs, on a shared host. Compare figures only within a series.
Every run is listed, in order. Steal is the CPU time that the host withheld during the measured seconds, in cores.
The echo control sent 1,500 bytes between two Python processes over loopback TCP during those seconds, with pauses of 2 ms.
No profile was taken. There was no open loop, so the workload's latencies are those of a saturated cluster.

## The main workload without orders

```sh
DOCUMENTS=1000000 WORKERS=4 bin/measure-workload CHECKOUT OUTPUT_DIRECTORY closed:closed:60:20
```

| Run | Version | Requests/s | µs per request | Failures | Wrong answers | Steal | Echo p99, ms |
|--:|---|--:|--:|--:|--:|--:|--:|
| 1 | 0.4.0 | 94,052 | 138.8 | 0 | 0 | 0.35 | 0.90 |
| 2 | `91bdfafc` | 107,261 | 119.0 | 0 | 0 | 0.01 | 0.72 |
| 3 | 0.4.0 | 113,719 | 114.1 | 0 | 0 | 0.01 | 0.76 |
| 4 | `91bdfafc` | 91,543 | 136.1 | 0 | 0 | 0.04 | 0.73 |
| 5 | 0.4.0 | 94,557 | 129.8 | 11 | 0 | 0.03 | 0.99 |
| 6 | `91bdfafc` | 110,683 | 153.0 | 1 | 0 | 0.12 | 1.26 |

Latencies are the p99, in ms.

| Run | Version | Read | Create | Update | Bulk write | Purge | Purge batch | Query | `_changes` |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 0.4.0 | 13.5 | 227 | 224 | 106 | 291 | 356 | 668 | 528 |
| 2 | `91bdfafc` | 12.7 | 200 | 201 | 81 | 155 | 176 | 518 | 401 |
| 3 | 0.4.0 | 12.7 | 199 | 193 | 66 | 131 | 151 | 408 | 260 |
| 4 | `91bdfafc` | 12.9 | 330 | 322 | 1,655 | 199 | 1,028 | 1,114 | 729 |
| 5 | 0.4.0 | 12.7 | 247 | 240 | 1,671 | 117 | 163 | 1,393 | 410 |
| 6 | `91bdfafc` | 11.6 | 272 | 268 | 365 | 3,080 | 3,818 | 885 | 354 |

- The median throughput is 13% higher, and the median CPU per request 5% higher. Both are inside the ranges of 0.4.0.
- The median p99 is 20% higher for creates and updates, 33% for queries and 52% for purges. It is 3.4 times as high for bulk writes, and 6.3 times for purge batches.
  All these ranges overlap. The purge p99 of run 6 is unexplained; [earlier runs](measurements-0.4.0.md), also of 0.3.0, had about 2 s.
- All failures were 503 from one node: 2 creates, 8 updates and a retry in run 5, and a bulk write in run 6. The cause was not determined.

## The main workload with standing orders

The command had `DOCUMENTS=200000` and the step `closed:closed:30:12`. That warm-up is half of what the JIT compiler needs.
Between the load and the step, a script submitted these orders. In 0.4.0 they do not stand.

1. `{"selector":{"patient":"target"}}`, which matched 10 additional documents. The script waited until it was `erased`.
2. An order by 100,000 unknown ids, until `saved`.
3. 1,000 orders `{"selector":{"key":"erasedN"}}` from 250 threads, until `saved`. Every document of the workload has `key`, and none matches.

| Run | Version | Requests/s | µs per request | Failures | Wrong answers | Steal | Echo p99, ms | Orders not `erased` afterwards |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 7 | 0.4.0 | 100,470 | 129.5 | 0 | 0 | 0.23 | 1.23 | 998 |
| 8 | `f6d98eec` | 77,100 | 172.8 | 0 | 0 | 0.35 | 1.22 | 0 |
| 9 | 0.4.0 | 98,293 | 133.7 | 0 | 0 | 0.06 | 0.77 | 999 |
| 10 | `f6d98eec` | 88,787 | 146.5 | 0 | 0 | 0.02 | 0.86 | 0 |
| 11 | 0.4.0 | 121,152 | 106.9 | 0 | 0 | 0.01 | 1.06 | 998 |
| 12 | `f6d98eec` | 99,748 | 130.7 | 0 | 0 | 0.01 | 0.82 | 0 |

Latencies are the p99, in ms.

| Run | Version | Read | Create | Update | Bulk write | Purge | Purge batch | Query | `_changes` |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 7 | 0.4.0 | 13.1 | 320 | 324 | 56 | 137 | 185 | 516 | 185 |
| 8 | `f6d98eec` | 12.4 | 381 | 381 | 56 | 241 | 291 | 449 | 389 |
| 9 | 0.4.0 | 12.9 | 330 | 322 | 53 | 158 | 206 | 606 | 389 |
| 10 | `f6d98eec` | 11.8 | 336 | 336 | 47 | 171 | 225 | 291 | 203 |
| 11 | 0.4.0 | 12.6 | 208 | 204 | 43 | 109 | 127 | 475 | 465 |
| 12 | `f6d98eec` | 11.9 | 261 | 260 | 37 | 188 | 225 | 336 | 277 |

- By pair, throughput was 23%, 10% and 18% lower, and CPU per request 33%, 10% and 22% higher. The ranges overlap slightly.
- The median purge p99 is 37% higher, and that of purge batches 22%. These ranges do not overlap.
- The cause was not isolated. Matching each write against the rules is one candidate. The other is a flaw of the method: the workload did not wait for `erased`.
  Only `f6d98eec` erased the orders before the workload ended, so its rewrites of logs and indexes may have overlapped the measured seconds.
  A repetition should wait for `erased`, warm up for 60 s, and compare one build with and without rules.

## Removing most of it

By reading, each test of a write created a JSON parser and computed SHA-256 of every member name, on three copies. That version was not profiled.
The test now walks the bytes, and caches the hashes of names. These are single runs of the `plain` workload on three nodes with 2 workers, after all orders were `erased`.
The share is that of the CPU samples in the rules, the [field history](field-index.md) and its analyzer. Throughput varies by more than that, and the runs with orders had a warmer JIT compiler.

| Version | Shards | Standing orders | Share of CPU | Requests/s before the orders | With them |
|---|--:|--:|--:|--:|--:|
| No parser | 128 | 3,000 | about 6.3% | 52,872, 50,357 | 48,558, 54,216 |
| Also one scan of a new revision on each copy | 4 | 100,000 | 5.2% | 36,521 | 43,190 |

What remains is one pass over the old and one over the new body on each copy.

The 3,000 orders were `saved` in 24 s, and the 100,000 in 126 s. An order for the whole database stores a record in every copy, so its cost grows with the shards.
By calculation, 100,000 of them take 630 MB of heap on a node with 128 copies. An order for one partition stores three records.

## Orders

The same runs timed the orders above, and after the workload an order by 100,000 existing ids. There was no other client load.
Values are seconds from the request until a poll saw the state. Steal and echo were not evaluated for these intervals.

| Run | Version | Selector: `saved` | `erased` | Unknown ids: `saved` | 1,000 selectors: all `saved` | Existing ids: `saved` | `erased` |
|--:|---|--:|--:|--:|--:|--:|--:|
| 7 | 0.4.0 | 3.45 | 8.37 | 6.65 | 14.7 | 9.91 | 16.20 |
| 8 | `f6d98eec` | 1.45 | 7.62 | 5.91 | 8.1 | 8.54 | 15.71 |
| 9 | 0.4.0 | 2.57 | 7.14 | 6.79 | 16.0 | 9.55 | 17.29 |
| 10 | `f6d98eec` | 1.12 | 4.59 | 5.27 | 7.7 | 7.33 | 14.51 |
| 11 | 0.4.0 | 2.24 | 8.24 | 5.70 | 14.8 | 9.20 | 17.68 |
| 12 | `f6d98eec` | 0.98 | 4.58 | 4.78 | 7.2 | 8.23 | 14.44 |

Each run ended with 300 orders/s on a new cluster. All six met the conditions: every order `saved` within 2 s, no failed probe, and a probe p99 within 50 ms.
The defaults are 500,000 documents and 8 s, so this does not show that the [earlier misses](limits.md) are fixed. The control is a thread with the probe's schedule and no request.

```sh
bin/scenario limits --cases '^id-orders' --documents 30000 --case-seconds 4
```

| Version | Probe p99 of each run, ms | Control p99, ms |
|---|--:|--:|
| 0.4.0 | 29.1, 17.8, 19.7 | 3.2, 3.6, 3.3 |
| `f6d98eec` | 23.8, 20.4, 21.6 | 2.6, 3.1, 2.3 |
