# Shorter reads: two copies at once, and connections for each worker

**Problem.** A forwarded read takes three round trips: the client's, the forward and the digest. With shared connections it also has 10 thread handoffs and four flush rounds of up to 2 ms.
On [sixty nodes](where-the-time-goes.md) the median read took 4.6 round trips of the echo without searches.

## Rejected

| Option | Why |
|---|---|
| One copy, without clocks | A paused copy cannot know that it missed a write. A prototype returned 15 stale revisions in about 14 s, and saved 8% of CPU |
| Quorum leases, Hermes | Every write and purge must reach every lease holder, or wait for its lease, and the promise about purges would depend on clocks. A simulation gained 2 ms at the median and 5 ms at p99 beyond two copies at once |
| Batched digest checks | They already share frames, and the 8% above bounds the gain |
| Loops that run only every 2 ms | With each worker's own connections, 11 to 16% less CPU, but a median read of 8.5 ms instead of 1.1 |

## Built, as two settings

`read_mode: direct` runs the same quorum read that a hedge already runs. `connection_mode: per_worker` uses the lanes that clusters of up to four nodes already use. Neither needs a new message or a clock.

Nine nodes of two workers, each on three cores of an otherwise idle 32-core AMD EPYC guest, on loopback; 50,000 documents, no queries. The settings alternated in a random order on one running cluster, in windows of 4 s.
A closed loop reached 70,000 to 74,000 requests/s. The echo's p99 was 1.8 to 2.8 ms. Three runs; no request failed, and no answer was wrong.

| Open loop at 25% | Median read, ms | Read p99, ms | Median update, ms | CPU, µs a request | Socket writes a request |
|---|---|---|---|---|--:|
| `forward`, `shared` | 4.1, 4.1, 4.0 | 8, 10, 9 | 6.7, 6.8, 6.4 | 448, 466, 425 | 1.7 |
| `direct`, `shared` | 2.9, 2.9, 2.8 | 6, 6, 6 | 6.7, 6.6, 6.4 | 413, 427, 396 | 2.2 |
| `forward`, `per_worker` | 2.0, 2.0, 2.0 | 6, 7, 6 | 4.8, 4.9, 4.7 | 436, 449, 385 | 3.7 |
| `direct`, `per_worker` | 1.5, 1.5, 1.5 | 4, 5, 4 | 4.5, 4.6, 4.4 | 377, 384, 364 | 3.9 |

| Open loop at 70% | Median read, ms | Read p99, ms | Median update, ms | CPU, µs a request | Socket writes a request |
|---|---|---|---|---|--:|
| `forward`, `shared` | 7.2, 5.8, 5.2 | 227, 236, 47 | 10.9, 9.8, 8.3 | 313, 252, 211 | 0.7 |
| `direct`, `shared` | 3.8, 4.7, 3.7 | 112, 444, 52 | 8.8, 11.6, 8.5 | 213, 305, 202 | 0.9 |
| `forward`, `per_worker` | 2.5, 2.7, 2.6 | 43, 71, 72 | 5.9, 6.1, 6.7 | 213, 233, 224 | 2.4 |
| `direct`, `per_worker` | 2.2, 1.9, 3.2 | 457, 317, 356 | 7.5, 5.8, 8.5 | 252, 208, 288 | 2.8 |

The p99 at 70% decides nothing yet. Windows of 4 s include the workload's purge burst or miss it, the first window of each run had the highest CPU, and the generator had only 600 connections for 37,000 reads a second.
But both settings together had a p99 above 300 ms in every run, which should be explained before they become the default.

**Decision.** The defaults stay `forward` and `shared` for now. Loopback shows what the settings gain, and hides what they cost: between virtual machines, [more packets lengthened the tail](transport.md).
`direct` with `shared` is the first candidate, with 29% off the median for 27% more writes.

**Limit.** A direct read of a large document does not wait in the queue of 256 that bounds forwarded ones. The copy's `load` pool and the connection's queue still bound its memory.
