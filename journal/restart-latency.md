# The first seconds after a restart

**Problem.** Reads through a node that has just restarted have a p99 of several hundred milliseconds.

**Method.** Three nodes of 2 workers on 9 cores of a machine with a load average of 60; 100,000 documents, open loop at 15,000/s. One node was killed and
restarted six times. The generator ignores `/_up`, and gives a node its full share after one successful probe.

| Options of the restarted node | Read p99 through it in its first four seconds, ms |
|---|---|
| None | 901, 233, 140, 45; and 181, 57, 27, 23 |
| An AOT cache, trained on 35 s of this load | 176, 713, 97, 66; and 324, 125, 42, 113 |
| A pre-touched heap of 1 GB | 35, 206, 40, 62 |
| Both | 140, 197, 50 |

Two restarts with equal options differ by more than any option, so neither was adopted. The cache is also 53 MB, is valid for one JDK build and one jar,
and needs a training run. JDK 25 archives no heap objects for ZGC; repeat the experiment on a JDK that does.

**Causes.**

- The first request with Basic credentials waits for PBKDF2, which took 650 ms in a new JVM and 230 to 350 ms later. The probe absorbs this in the table.
  Keeping a fast verifier on disk would weaken the hash. Cookies and tokens need no hash.
- In wall-clock profiles of two further restarts on an overloaded machine, the loops spent 30 to 50% of the first seconds with clients in the interpreter, 20 to 35% in C1 code, and under 10%
  in class loading and linking. Loading classes early therefore cannot remove the delay.

**Less inlining, adopted.** C2 still used 5 to 15 µs per request after a minute of load. With `InlineSmallCode=1000`, `MaxInlineLevel=9` and `FreqInlineSize=150`,
a newly loaded cluster first served 50,000 requests/s in second 13 instead of 33 (one run each, on the busy machine). Beside a node with the defaults in one cluster,
such a node used 99 against 102 µs without the compiler, for 7% fewer client requests: a tie. `garbage-collector.md` had rejected similar options, after
two pairs that lost 1.5 and 7%. The effect on the first second of a restart was not measured.

**Not built.** A warm-up with synthetic requests, and a limit on accepted connections that grows over the first seconds. A load balancer's slow start does the latter.

## Listening later

A trace of a restart on 8 busy cores, with one worker and 9,000 requests/s, showed the peers' proposals alone queueing for 1.8 s. Clients' requests waited behind them.
So the node could open its HTTP port only after a few seconds of its peers' traffic. Cells are the p99 through the node in each of its first seconds with clients, from single runs.

| Machine | Port opens | Reads, ms | Worst second of updates, ms | Failed requests |
|---|---|---|--:|--:|
| 8 busy cores | At once | 610, 753, 54, 68 | 2,490 | 30 |
| | After 7 s | 190, 52, 34, 27 | 946 | 0 |
| 32 idle vCPUs, 2 workers, 41,000 requests/s | At once | 133, 378, 39, 62 | 733 | 0 |
| The same, 31,000 requests/s | Once requests take under 15% of the workers, or after 6 s | 358, 57, 60, 12 | 548 | 0 |

**Not adopted.** With enough cores the delay comes from the code that only clients' requests run, and a late port also hides `/_up` and the metrics. The length of the wait in the last row was not recorded.
What remains is a warm-up with synthetic requests. It needs credentials and documents, and must stay out of the access log and the metrics.
