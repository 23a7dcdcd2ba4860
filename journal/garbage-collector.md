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
