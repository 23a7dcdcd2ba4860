# What the fixes of 0.6.0 cost

Release 0.5.0 (`7e15368a`) and 0.6.0 ran alternately, three times each, on an otherwise idle guest with 32 AMD EPYC vCPUs. Each comparison used another guest. No fix was measured alone.

## The main workload

Both ran under the generator of `694678fe`, which has the final server code. Steal time was at most 1%. No request failed, and no answer was wrong.

```sh
WORKLOAD=clinical DOCUMENTS=1000000 WORKERS=4 bin/measure-workload CHECKOUT OUTPUT_DIRECTORY closed:closed:30:15 'open:70:8:12:--connections 4096'
```

| Loop | Measure | 0.5.0 | `694678fe` |
|---|---|--:|--:|
| Closed | Thousand requests/s | 88.2, 95.1, 101.1 | 88.4, 96.2, 95.6 |
| | CPU per request, µs | 177, 163, 152 | 180, 170, 170 |
| | Read p99, ms | 18, 17, 17 | 17, 17, 16 |
| | Word search p99, ms | 1,819, 1,360, 1,024 | 1,458, 1,204, 1,262 |
| Open, at 70% of its own rate | CPU per request, µs | 222, 226, 218 | 221, 214, 210 |
| | Read p99, ms | 8.4, 9.0, 8.9 | 7.4, 7.9, 8.1 |
| | Update p99, ms | 18, 19, 21 | 16, 18, 17 |
| | Word search p99, ms | 45, 45, 49 | 34, 39, 38 |
| | Bare echo p99, ms | 2.2, 2.2, 2.2 | 2.1, 2.2, 2.2 |

The median throughputs differ by less than 1%. The median CPU per request at saturation is 5% higher, within the range of 0.5.0.
The earlier commit `dcd9690b` had 6% less throughput than 0.5.0 (86.0, 79.1 and 87.8 against 92.6, 91.9 and 84.6) at 12% more CPU (190, 208 and 186 µs against 169, 169 and 180).
No later change aimed at speed, so three runs do not resolve a cost of that size.

## Failover

Each comparison had three unchanged runs of `bin/scenario failover` on each commit. The limit is a read p99 of 50 ms in every second.

| Commit of 0.6.0 | Its passed runs | Its miss | Passed runs of 0.5.0 | Their misses |
|---|---|---|---|---|
| `694678fe` | 2 | Six seconds, up to 399 ms | 1 | One second each, at 58 and 62 ms |
| `dcd9690b` | 2 | One second, at 53 ms | 2 | One second, at 62 ms |

In the run with 399 ms, the vCPUs waited 290 s for the host, against 4 to 64 s in the other five. On another machine, 0.5.0 had [passed three of three](bugs/J12-manual-contradicts-the-system.md#measurements).
