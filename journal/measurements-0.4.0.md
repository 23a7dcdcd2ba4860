# Measurements for 0.4.0

These runs record what the fixes cost on the main workload. They compare release 0.3.0 (`2787318`) with `1ca0490`, `4a1d93f`, `1b74714` and `dc60699`, in that order.
Fixes after `dc60699` were not measured.

## Commit `1ca0490`

A new, otherwise idle KVM guest with 32 AMD EPYC vCPUs, 126 GiB of memory and one virtual disk with ext4 held three nodes and the generator.

```sh
DOCUMENTS=1000000 WORKERS=4 bin/measure-workload CHECKOUT OUTPUT_DIRECTORY closed:closed:60:20
```

Each run loaded a new cluster, warmed it up for 60 s and measured 20 s of a closed loop with 2,048 connections. Each version ran its own build
of the generator, whose source is the same in both. Every run is listed, in the order in which it ran.
Steal is the CPU time that the host withheld, in cores, averaged over the whole run with its load and warm-up.

| Run | Version | Load, s | Requests/s | µs per request | Generator, µs | Purged/s | Failures | Wrong answers | Steal |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 0.3.0 | 13 | 151,310 | 86.9 | 38.7 | 2,517 | 0 | 0 | 0.08 |
| 2 | `1ca0490` | 10 | 136,071 | 96.0 | 40.9 | 2,018 | 0 | 0 | 0.32 |
| 3 | 0.3.0 | 10 | 153,707 | 84.8 | 37.6 | 2,572 | 0 | 0 | 0.05 |
| 4 | `1ca0490` | 10 | 148,126 | 88.3 | 38.9 | 2,504 | 0 | 0 | 0.04 |
| 5 | 0.3.0 | 9 | 167,256 | 77.2 | 35.7 | 2,913 | 0 | 0 | 0.03 |
| 6 | `1ca0490` | 9 | 160,745 | 80.1 | 35.6 | 2,650 | 0 | 0 | 0.01 |

Latencies are the median and p99, in ms.

| Run | Version | Read | Create | Update | Bulk write | Purge | Purge batch | Query | `_changes` | Worst second's read p99 |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 0.3.0 | 6.7, 13.6 | 27, 119 | 26, 117 | 20, 38 | 41, 78 | 54, 90 | 71, 134 | 48, 90 | 25.1 |
| 2 | `1ca0490` | 6.8, 13.6 | 31, 127 | 31, 126 | 22, 44 | 53, 111 | 74, 124 | 76, 147 | 80, 172 | 15.9 |
| 3 | 0.3.0 | 6.6, 13.1 | 27, 110 | 26, 108 | 20, 36 | 41, 77 | 52, 86 | 71, 137 | 48, 94 | 13.6 |
| 4 | `1ca0490` | 6.6, 13.3 | 29, 109 | 29, 108 | 21, 46 | 43, 91 | 59, 104 | 69, 127 | 77, 162 | 13.7 |
| 5 | 0.3.0 | 6.0, 12.7 | 23, 109 | 23, 106 | 19, 38 | 35, 76 | 50, 86 | 66, 121 | 45, 89 | 13.4 |
| 6 | `1ca0490` | 6.1, 12.6 | 24, 117 | 24, 115 | 19, 43 | 39, 83 | 55, 105 | 65, 132 | 71, 148 | 13.2 |

### Result

- The median throughput is 3.6% lower and the median CPU per request is 4.1% higher. Both versions became faster from run to run, so their ranges overlap,
  but `1ca0490` was slower in every pair: by 10.1%, 3.6% and 3.9%. Its slowest run had the most steal.
- The p99 is 19% higher for purges, 21% for purge batches, 17% for bulk writes and 80% for `_changes`. These ranges do not overlap.
- The medians of the read, create, update and query p99 are inside the ranges of 0.3.0.

No profile was taken, so the cost is not attributed to single fixes. There was no open loop, fault or echo control.
The generator checked the answers during each run, but did not read all ids back afterwards (`--verify none`).

## Commit `4a1d93f`

The command and method were the same, on another new guest with 32 AMD EPYC vCPUs, 125 GiB of memory and ext4. Every run is listed, in order.

| Run | Version | Load, s | Requests/s | µs per request | Generator, µs | Purged/s | Failures | Wrong answers | Steal |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 7 | 0.3.0 | 14 | 145,379 | 90.9 | 40.6 | 2,406 | 0 | 0 | 0.38 |
| 8 | `4a1d93f` | 12 | 95,374 | 137.6 | 45.4 | 1,526 | 0 | 0 | 0.43 |
| 9 | 0.3.0 | 11 | 150,239 | 87.2 | 39.0 | 2,510 | 0 | 0 | 0.35 |
| 10 | `4a1d93f` | 12 | 99,414 | 133.2 | 43.0 | 1,749 | 0 | 0 | 0.11 |
| 11 | 0.3.0 | 10 | 124,908 | 92.2 | 38.9 | 2,144 | 0 | 0 | 0.06 |
| 12 | `4a1d93f` | 11 | 122,568 | 106.5 | 38.5 | 1,946 | 0 | 0 | 0.01 |

Latencies are the median and p99, in ms.

| Run | Version | Read | Create | Update | Bulk write | Purge | Purge batch | Query | `_changes` | Worst second's read p99 |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 7 | 0.3.0 | 7.0, 14.0 | 29, 103 | 29, 104 | 21, 41 | 42, 108 | 56, 177 | 74, 150 | 50, 94 | 17.9 |
| 8 | `4a1d93f` | 7.0, 13.4 | 42, 262 | 41, 266 | 23, 50 | 56, 2146 | 90, 3277 | 223, 541 | 124, 230 | 14.3 |
| 9 | 0.3.0 | 6.8, 13.6 | 28, 94 | 28, 92 | 20, 37 | 42, 77 | 53, 90 | 73, 125 | 49, 87 | 14.1 |
| 10 | `4a1d93f` | 6.7, 12.8 | 40, 252 | 39, 249 | 22, 45 | 54, 1819 | 128, 2769 | 164, 510 | 109, 397 | 13.6 |
| 11 | 0.3.0 | 5.5, 13.2 | 36, 167 | 36, 174 | 35, 256 | 58, 2097 | 71, 3310 | 100, 432 | 60, 272 | 255.0 |
| 12 | `4a1d93f` | 6.1, 12.3 | 31, 201 | 31, 198 | 19, 37 | 47, 112 | 70, 132 | 144, 295 | 96, 205 | 12.9 |

### Result

- The median throughput is 32% lower and the median CPU per request is 47% higher. Neither range overlaps that of 0.3.0.
- The size of the cost is uncertain. By pair, throughput was 34%, 34% and 2% lower, and CPU per request 51%, 53% and 16% higher.
  The last pair has the fastest run of `4a1d93f` and the slowest of 0.3.0, which had a second with a read p99 of 255 ms.
- The median p99 is 2.4 times that of 0.3.0 for updates and `_changes`, and 3.4 times for queries. Run 11 makes the ranges of the last two overlap.
  The queries of 0.3.0 did not wait for a confirmation. Read p99 is no higher.
- Purge p99 was about 2 s in runs 8, 10 and 11, so in both versions. The cause was not determined.

No profile was taken, and `1ca0490` did not run on this guest, so the added cost is not attributed to single fixes.

## Commit `1b74714`

The command and method were the same, on a third new guest with 32 AMD EPYC vCPUs, 125 GiB of memory and ext4. Every run is listed, in order.

| Run | Version | Load, s | Requests/s | µs per request | Generator, µs | Purged/s | Failures | Wrong answers | Steal |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 13 | 0.3.0 | 14 | 114,026 | 99.6 | 39.2 | 2,171 | 0 | 0 | 0.24 |
| 14 | `1b74714` | 11 | 100,173 | 121.2 | 39.8 | 1,843 | 0 | 0 | 0.01 |
| 15 | 0.3.0 | 10 | 103,879 | 103.2 | 38.8 | 1,975 | 0 | 0 | 0.01 |
| 16 | `1b74714` | 12 | 106,003 | 114.9 | 39.6 | 1,764 | 2 | 0 | 0.01 |
| 17 | 0.3.0 | 10 | 133,636 | 88.4 | 37.8 | 2,380 | 0 | 0 | 0.03 |
| 18 | `1b74714` | 11 | 99,403 | 125.8 | 40.6 | 1,760 | 5 | 0 | 0.01 |

Latencies are the median and p99, in ms.

| Run | Version | Read | Create | Update | Bulk write | Purge | Purge batch | Query | `_changes` | Worst second's read p99 |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 13 | 0.3.0 | 5.6, 13.7 | 39, 157 | 39, 158 | 42, 1491 | 63, 799 | 77, 1450 | 124, 1106 | 71, 692 | 753.7 |
| 14 | `1b74714` | 6.1, 12.5 | 36, 209 | 35, 204 | 21, 81 | 58, 123 | 85, 154 | 195, 1012 | 120, 754 | 14.7 |
| 15 | 0.3.0 | 4.8, 15.8 | 40, 181 | 40, 218 | 45, 967 | 67, 2195 | 79, 3260 | 134, 1065 | 74, 651 | 700.4 |
| 16 | `1b74714` | 6.1, 12.7 | 34, 221 | 33, 217 | 21, 1434 | 52, 120 | 74, 132 | 181, 2589 | 117, 483 | 14.6 |
| 17 | 0.3.0 | 5.9, 13.6 | 31, 171 | 31, 177 | 24, 614 | 48, 206 | 61, 1917 | 84, 983 | 55, 514 | 716.8 |
| 18 | `1b74714` | 6.2, 12.9 | 37, 201 | 36, 199 | 22, 852 | 62, 147 | 85, 203 | 205, 1065 | 127, 344 | 29.8 |

### Result

- The median throughput is 12% lower, with overlapping ranges. The median CPU per request is 22% higher, and these ranges do not overlap.
  By pair, throughput was 12% lower, 2% higher and 26% lower, and CPU per request 22%, 11% and 42% higher.
- This does not show that the cost fell after `4a1d93f`, which served about as many requests. Release 0.3.0 was slower than on the other two guests,
  and each of its runs had a second with a read p99 of 0.7 s or more. The cause was not determined.
- Runs 16 and 18 had 2 and 5 failed requests of about 2 million each. Both had retries, so writes or purges were among them. Their statuses were not recorded.
- The median query takes 1.6 times as long as on 0.3.0, and the median `_changes` 1.7 times. Query p99 was about 1 s or more in every run of both versions.

No profile was taken, and there was no open loop or fault.

## Commit `dc60699`

The command and method were the same, on a fourth new guest with 32 AMD EPYC vCPUs, 125 GiB of memory and ext4. Every run is listed, in order.

| Run | Version | Load, s | Requests/s | µs per request | Generator, µs | Purged/s | Failures | Wrong answers | Steal |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 19 | 0.3.0 | 13 | 118,053 | 98.4 | 39.4 | 2,232 | 0 | 0 | 0.62 |
| 20 | `dc60699` | 11 | 102,746 | 125.8 | 42.4 | 1,772 | 0 | 0 | 0.06 |
| 21 | 0.3.0 | 12 | 110,511 | 111.9 | 43.9 | 1,935 | 0 | 0 | 0.37 |
| 22 | `dc60699` | 13 | 96,114 | 133.8 | 45.3 | 1,570 | 0 | 0 | 0.11 |
| 23 | 0.3.0 | 11 | 112,481 | 104.6 | 41.6 | 2,066 | 0 | 0 | 0.14 |
| 24 | `dc60699` | 13 | 103,788 | 124.9 | 41.7 | 1,637 | 0 | 0 | 0.27 |

Latencies are the median and p99, in ms.

| Run | Version | Read | Create | Update | Bulk write | Purge | Purge batch | Query | `_changes` | Worst second's read p99 |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 19 | 0.3.0 | 6.4, 14.2 | 31, 268 | 31, 276 | 22, 791 | 50, 224 | 64, 942 | 97, 1343 | 58, 745 | 487.4 |
| 20 | `dc60699` | 6.4, 12.9 | 41, 214 | 40, 214 | 24, 169 | 62, 131 | 84, 158 | 234, 750 | 143, 309 | 13.8 |
| 21 | 0.3.0 | 6.7, 15.1 | 36, 173 | 36, 184 | 23, 745 | 59, 196 | 73, 1966 | 101, 926 | 62, 676 | 1286.1 |
| 22 | `dc60699` | 6.4, 12.9 | 42, 258 | 42, 253 | 24, 84 | 59, 161 | 83, 207 | 295, 590 | 165, 350 | 14.3 |
| 23 | 0.3.0 | 6.5, 14.1 | 34, 455 | 34, 453 | 23, 461 | 49, 220 | 63, 227 | 97, 664 | 59, 504 | 22.0 |
| 24 | `dc60699` | 6.6, 12.8 | 36, 246 | 36, 244 | 20, 42 | 49, 112 | 71, 134 | 232, 528 | 99, 218 | 13.2 |

### Result

- The median throughput is 9% lower and the median CPU per request is 20% higher. Neither range overlaps that of 0.3.0.
  By pair, throughput was 13%, 13% and 8% lower, and CPU per request 28%, 20% and 19% higher.
- This may understate the cost. `dc60699` served about as many requests as `4a1d93f` and `1b74714`, while 0.3.0 was again slower than on the first two guests.
  Runs 19 and 21 had the most steal, and a second with a read p99 of 0.5 and 1.3 s. The cause of these stalls was not determined.
- The median query and the median `_changes` each take 2.4 times as long as on 0.3.0. Queries are slower than in every run of `1b74714`,
  but that commit did not run on this guest, so the difference is not attributed to the later fixes.
- No request failed, so the failures of runs 16 and 18 remain unexplained.

No profile was taken, and there was no open loop or fault.

## `heal` at commit `885dae3`

An otherwise idle guest with 32 AMD EPYC vCPUs ran `bin/scenario heal --capacity 66295`, which is 46,400 requests/s, alternately on both versions.
Release 0.3.0 ran with `--heal-seconds=60`. Every run is listed, in order. Steal is the time for which the host withheld the vCPUs, summed over them.
The three middle columns count the seconds whose read p99 exceeded 50 ms, with the worst value in ms.

| Run | Version | Steal, s | Split, of 300 | First 2 s of the heal, majority | Afterwards, all nodes | Converged after, s | Result |
|--:|---|--:|--:|--:|--:|--:|---|
| 1 | 0.3.0 | 1,424 | 143 (at least 881) | 0 | 15 of 58 (172) | 68 | Fails |
| 2 | `885dae3` | 348 | 39 (at least 138) | 2 (51) | 17 of 178 (195) | 65 | Fails |
| 3 | 0.3.0 | 7 | 2 (133) | 0 | 1 of 58 (55) | 42 | Fails |
| 4 | `885dae3` | 15 | 0 | 1 (54) | 3 of 178 (89) | 97 | Fails |
| 5 | 0.3.0 | 2 | 0 | 0 | 0 of 58 | 35 | Passes |
| 6 | `885dae3` | 28 | 2 (57) | 0 | 2 of 178 (59) | 107 | Fails |

### Result

- `885dae3` missed the limit in all three runs, and 0.3.0 in two. The host was busy during runs 1 and 2.
- All purges and over 99.99% of the writes through the majority succeeded.
- In runs 4 and 6, the catch-up took over twice as long as on 0.3.0, and 450 to 480 searches failed during it. None failed in runs 3 and 5.
