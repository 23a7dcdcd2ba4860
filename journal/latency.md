# Read latency through faults

The goal is a read p99 of 50 ms in every second while a split heals, a node fails or the nodes change. The first
seconds of a heal were at 450 to 700 ms. `measurements.md` has the later figures.

All runs used 14 vCPUs of a shared 32-vCPU guest, for three nodes of 2 workers, the generator and the proxies. The host
took between 0 and 4.8 of those cores in a second, and closed-loop throughput varied between 39,000 and 84,000 requests/s within
20 s. Capacity also doubled meanwhile through other work. **So the figures below are single runs, and show causes, not exact gains.**

## Method

Each second had the generator's p99 by node, the CPU and run-queue time of each thread (`/proc/PID/task/*/schedstat`),
steal time, and `-Xlog:gc,safepoint,deoptimization=debug`. A watchdog thread took the stack of any loop that had not polled for 7 ms.
Profiles with timestamps compared the second after an event with the seconds before, by compilation tier.

## The wrong guess

The spike had been blamed on deoptimization, because over 60 traps and a busy compiler coincide with it. They do, but
interpreted and C1 code is only 2 to 4% of the majority's loop time in that second. So deoptimization is not the main cause, and no synthetic warm-up and no AOT cache was built.

## Causes and fixes

| Cause | Evidence | Fix |
|---|---|---|
| The scenario's first `/_cluster/status` comes at the heal. Its JSON was converted on the loops, with Jackson's class loading | Consecutive stalls of 77 to 159 ms on every node, then about 20 ms for each poll | JSON on offload threads; 8 copies for each task; string concatenation without `invokedynamic` |
| Barriers that waited for a catch-up rechecked all shards at every hedge tick | Most stalls of a resumed node, 12 to 33 ms each, for 15 s; its p99 was 100 ms | The checks back off. A copy whose first page after a gap is incomplete reports `catching_up`, and declines |
| Reads kept asking a peer that was slow but not silent | After a restart, 50 to 87 ms through the node that prefers it, and 33 to 65 through the other | `RoundTripProbe` |
| The generator was deoptimized by a kill | Its compiler used 1.7 cores for 2 s | No traps in the generator |

These four were measured together: the heal's seconds over the limit went from 381, 367, 268 and 60 ms to one of 107 ms, at 27,000 requests/s.

| Cause | Evidence | Fix |
|---|---|---|
| The returning copy's outdated digests made the current copies report `catching_up`, while it looked current itself until its first round | Traps in `isCatchingUp` on the majority | A copy that is current with one serving peer is not catching up. A copy that was cut off votes as stale |
| A loop ran 1 ms of tasks, but any amount of I/O, so near saturation it accepted requests faster than it finished them | 60 to 110 ms at 95% utilization, with no stall over 10 ms | All tasks that were queued before the phase run |
| Index work queued up to 32 tasks at once, by an assumed cost | A cold node was at 100 to 180 ms with no stall over 26 ms | A series ends after 0.8 ms of measured time. Searches slow down instead: to 1.1 s with 15,000 connections |
| A failover made an index read 60 s of changes for 43 shards | Index work rose from 100 to 345 ms per second | Defer 10 s. By the key distribution that costs about 1% of CPU; it was not measured |
| A rolling restart stopped the next node in the previous one's first second | 100 to 180 ms at 10,000 requests/s | `/_up` waits for the compiler. With the index change, 22 of 26 seconds over the limit at 20,000/s became 2 of 40, but the first run had more steal time |
| At a floor of 1,000 documents/s, a 5-minute backlog would take over 6 minutes, with the peers carrying all of its reads | Computed | A floor of 3,000, a target of 20 ms, and shards finish in turn. It now takes about 40 s |

## Compiler and scheduler options

The first three rows ran at the same time, one option for each node of a cluster.

| Option | User CPU of the loops | Result |
|---|--:|---|
| `PerMethodTrapLimit=1` | -1% | Kept: 52 traps at the heal against 102, and a third of the compiler's time |
| `PerMethodTrapLimit=0` | +12%; +5 to 8% without `OmitStackTraceInFastThrow` | 6 traps. Rejected for its cost |
| `InlineSmallCode=1000`, `MaxInlineLevel=9` | 0% | No visible gain |
| C2's threads in `SCHED_IDLE` | | Much worse: loops stalled for 200 to 300 ms at arbitrary frames, probably on locks that a compiler held |
| `CompilerThreadPriority=10` | | No gain |
| A scheduler slice of 0.5 ms for the loops | | Run-queue time did not fall; that run had much steal time |

## What remains

**Two of three nodes have no headroom at 70%.** With 2 workers the loops limit capacity, not the machine. Losing a node removes a third
of them, but only one copy's writes, about 12% of the work. Two nodes therefore carry about 76% of the capacity, and 70% is
92% utilization; their loops measured 83 to 97%. Any second in which the host, the compiler or catch-up takes a tenth more
then fills the generator's 2,048 connections, and reads queue in the generator. Cheaper copies make the ratio worse, toward 67%.
In the second of a heal, the majority loses about 13% to run-queue time, 4% to slow code, and about 4% each to the index and catch-up.

**Headroom is not the only cause.** At half of the capacity the split stayed within 40 ms, but the first second of the heal was at 125 ms, and
two later ones exceeded the limit, at up to 94 ms. In a profiled heal, the first 0.6 s had stalls of 15 to 47 ms on every node: 30 to 40 traps, the linking of the
first status request's lambdas, and waits for a core. They were not separated. The next experiment is that run with `PerMethodTrapLimit=0` on all
nodes and one status request before the split. If that passes, a warm-up of the rare paths is worth building after all.
Compaction, chunk fetches and index builds are still outside the catch-up budget; only the length of their tasks is bounded.

Refusing searches while a node is missing would free about 15%. It was not built, because no request may fail through the other nodes.

**Six nodes on 14 vCPUs wait for a core.** In the slow seconds of `topology` at 20,000 requests/s, three new JVMs compile on 4 to 5 cores, and
each loop of the old nodes spends 25 to 50% of its time in a run queue, although 2 to 4 vCPUs are idle. This guest's kernel packs tasks.
At 10,000 requests/s one second was over the limit (78 ms), and a lower priority for the compiler gave worst seconds of 81 to 291 ms. The one run on all
32 vCPUs, at `f480ffe` with nothing else running, passed with a worst second of 34 ms.

**A heal on all 32 vCPUs was the worst one.** At `f480ffe`, with 2 workers per node and nothing else running, capacity measured only 61,853 requests/s. The first 2 s
were at 58 ms, but from about the ninth second the cluster fell behind 43,297 requests/s, and the median second of the catch-up was at 1,458 ms. It was not profiled, and steal time was not
recorded. The floor of 3,000 documents/s, which the limiter cannot go below, and the cold-key lookups of `59010a8` are the first things to check.

## Load shedding

A fixed low limit would refuse many slow downloads on an idle node, and a limit from latency would refuse requests that wait for a quorum. Late timers
show only a queue for the CPU, so they select the lower limit. It was 1,024 at first, which refused requests of a pool of 1,024 connections.
With 15,000 connections in a closed loop, 56,600 requests/s succeeded and 21,800/s got 503, with a read p99 of 227 ms and no wrong answer.
The queues of several seconds in earlier runs were in the generator, behind its 2,048 connections. No server can refuse those.

## Changes of the scenarios

`topology` and `failover` block no link, so their nodes connect directly. The proxies took 0.4 to 0.9 cores and two thread
wake-ups for each round trip. Limits, rates and workloads are unchanged.
