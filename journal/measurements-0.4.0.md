# Measurements for 0.4.0

These runs record what the fixes cost on the main workload. They compare release 0.3.0 (`2787318`) with `1ca0490`, so they leave out later fixes.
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

## Result

- The median throughput is 3.6% lower and the median CPU per request is 4.1% higher. Both versions became faster from run to run, so their ranges overlap,
  but `1ca0490` was slower in every pair: by 10.1%, 3.6% and 3.9%. Its slowest run had the most steal.
- The p99 is 19% higher for purges, 21% for purge batches, 17% for bulk writes and 80% for `_changes`. These ranges do not overlap.
- The medians of the read, create, update and query p99 are inside the ranges of 0.3.0.

No profile was taken, so the cost is not attributed to single fixes. There was no open loop, fault or echo control.
The generator checked the answers during each run, but did not read all ids back afterwards (`--verify none`).
