# Garbage collector and heap size

The target is no pause over 10 ms at low CPU cost. Index buffers live for seconds, so every young collection
has many survivors to copy.

Three nodes, q=128 with the text index, 100,000 documents, open loop at 20,000 requests/s, 15 s of warm-up and 12 s
measured, `-Xmx8g`. The 32-core machine had a load average of 25 to 50 from other work, so CPU and latency
differences between these rows are noise. Pauses are whole safepoints of all three nodes, with loading and the
time to reach the safepoint.

| Options | Median pause, ms | Longest, ms | Over 10 ms | Resident, GB | CPU, us/request | Read p99, ms |
|---|---|---|---|---|---|---|
| G1, `MaxGCPauseMillis=8`, 1 GB pre-touched, huge pages | 13.8 | 1,532 | 83 of 128 | 6.1 | 324 | 32 |
| ZGC, 1 GB pre-touched and as soft maximum | 1.0 | 52 | 44 of 345 | 1.5 | 297 | 92 |
| ZGC, 2 GB pre-touched and as soft maximum (2 runs) | 0.2 | 15, 16 | 7 of 123, 2 of 120 | 2.4 | 314, 372 | 26, 6 |
| ZGC, heap grows on demand (3 runs) | 0.3 | 24, 25, 19 | 6, 3, 4 of 72 | 4.1 | 402, 358, 311 | 11, 89, 30 |

G1 misses the target at its median, so the server uses ZGC. ZGC's long safepoints are probably threads that waited
for a core; that needs a run on an idle machine to confirm.

The guess that a pre-touched heap would clearly win, as it did for the load generator (`load-generator.md`), was not
confirmed: no run logged an allocation stall, and the rows tie. Pre-touching 2 GB adds over a second to each start, and
a soft maximum below the live data makes ZGC collect continuously. So the heap grows on demand, and
`jvm.options` can fix its size.

## The heap grew to its maximum

That conclusion was wrong. With 300 MB of live data, ZGC let each heap reach 7.5 GB before its first minor collection. On these
virtual machines the first access to a page costs 2 to 15 us, because the host faults it in too, and a request allocated 22 KB. Throughput
swung between 29,000 and 85,000 requests/s from one second to the next, with stalls of 400 ms. Earlier entries blamed the JIT compiler for all of it.
`HeapSizer` now moves the soft limit with the live data, so a node reuses about 1 GB.

Single runs on one machine differed by more than any option. The comparisons below ran both clusters at the same time on one 8-core
machine (1 worker per node, 150,000 documents, 85 s of warm-up, 35 s measured), so that both saw the same host.

| Option, against ZGC with a soft limit of 640 MB | CPU per request | Decision |
|---|--:|---|
| Soft limit of 2 GB, once its pages are touched | -2.5% | The price of the small heap |
| `UseTransparentHugePages`, which by default reaches only compiled code | -3% | Adopted |
| The same with huge pages for the heap (`shmem_enabled=advise`) | -4% | Left to the operator |
| G1 with huge pages and a goal of 8 ms | -8% | Rejected: median pause 7 ms, longest 32 ms |
| Generational Shenandoah (not paired) | +30% or more | Rejected |
| Less inlining | +1.5% and +7% in two pairs, for half the compilation time | Rejected |
| More inlining | +2% | Rejected |
| Netty's pooled allocator; non-temporal allocation prefetch | Ties | |

Safepoints of 100 to 850 ms remained while a heap grew: the thread that they waited for was in `fallocate`, committing heap memory.
So a node no longer returns memory to the system, which it would have to commit again under load.

A later profile had a collection every 1.3 s, which took 4% with the entry barriers of compiled code. The headroom was therefore doubled to 512 MB per worker,
on the evidence of the first row above; it was not measured again by itself.
