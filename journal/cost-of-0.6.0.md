# What the fixes of 0.6.0 cost

Release 0.5.0 (`7e15368a`) and commit `dcd9690b` ran alternately, three times each, on an otherwise idle guest with 32 AMD EPYC vCPUs. The two sections used different guests.
No fix was measured alone, so the difference has no known cause.

## The main workload

Both ran under the generator of `dcd9690b`. Steal time was at most 0.6%. No request failed, and no answer was wrong.

```sh
WORKLOAD=clinical DOCUMENTS=1000000 WORKERS=4 bin/measure-workload CHECKOUT OUTPUT_DIRECTORY closed:closed:30:15 'open:70:8:12:--connections 4096'
```

| Loop | Measure | 0.5.0 | `dcd9690b` |
|---|---|--:|--:|
| Closed | Thousand requests/s | 92.6, 91.9, 84.6 | 86.0, 79.1, 87.8 |
| | CPU per request, µs | 169, 169, 180 | 190, 208, 186 |
| | Read p99, ms | 17, 17, 17 | 16, 17, 17 |
| | Word search p99, ms | 1,131, 1,409, 1,319 | 1,679, 2,245, 1,491 |
| Open, at 70% of its own rate | CPU per request, µs | 214, 234, 233 | 239, 235, 228 |
| | Read p99, ms | 7.9, 8.5, 7.7 | 8.3, 7.6, 7.9 |
| | Update p99, ms | 40, 19, 16 | 17, 17, 17 |
| | Word search p99, ms | 62, 40, 35 | 39, 35, 37 |
| | Bare echo p99, ms | 2.1, 2.0, 2.4 | 2.2, 1.9, 2.0 |

The median throughput is 6% lower, which lies within the range of 0.5.0. The CPU per request at saturation is 12% higher, and the ranges do not overlap.

## Failover

`bin/scenario failover` passed two of three unchanged runs on each commit. Both misses were the same second, the one with index 20, at a read p99 of 62 ms on 0.5.0 and 53 ms on `dcd9690b`.
The limit is 50 ms. On another machine, 0.5.0 had [passed three of three](bugs/J12-manual-contradicts-the-system.md#measurements).
