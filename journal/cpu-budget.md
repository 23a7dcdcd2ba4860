# One CPU budget for long work

**Problem.** A stress test of 0.6.0, run by a model on three nodes of two cores at 60% of their capacity, showed that one tenant sets the latency of all others.

| One tenant | Update p99 of the others, against its control | Cause |
|---|--:|---|
| 9 connections that search for twelve prefixes | 1,820 against 146 ms | Three offload threads for each worker, which no scheduler charged |
| 2,000 database creations | 5,200 to 10,600 against 30 ms | The class `control` is never shed |
| Purges at ten times the usual rate | 4,000 against 146 ms | Purges pass the waiting writes |
| The build of a view | 725 against 83 ms | JavaScript processes run outside the scheduler |

5,000 logins had the opposite defect: one thread hashed, at 20 logins a second on three idle nodes.

## Design

`CpuBudget` replaces `IndexResources.longQueries`, `ShardResponder.expensiveScans`, the fixed pool of `HashQueue` and, except for validations, the thread limit of `ScriptQueue`. [Scheduling](../docs/internals/scheduling.md#cpu-budget) has its rules.
The alternatives were rejected on paper.

| Choice | Alternative | Reason |
|---|---|---|
| Pace by the workers' queue delay | By the process's CPU use, or the workers' busy time | A lightly loaded loop is inefficient, so it looks busy with much capacity to spare. The delay also sees child processes, garbage collection and throttling |
| A tenant's guarantee is twice its share of the requests | Equal shares | The victim is usually the heaviest tenant. Equal shares would give a flood of 15 requests a second half of the node, and would throttle the main application as soon as a second tenant appears |
| One request in 16 is sampled into a ring of 128 | Counters for each tenant | A read then costs one random number, and no lock or allocation |
| Charge the time in a slot | Thread CPU time | It works for child processes, and for tasks that pass several threads. It overstates disk waits |
| Purges and creations pay a fixed cost on the coordinator | A slot | Their time is mostly waiting, and their CPU is spent on other nodes. With a dead node, three creations would hold all slots |
| Threads keep their priority | `nice` for these threads | Beside other processes they would starve, and with them every first login |
| The tenant id is part of a shard query | A thread-local that tasks inherit, like the work class | Barriers, batches and commits serve many requests, so an inherited id would often be wrong |
| Short queries only take turns | Pace them too | A search service with its own account sends 1% of the requests and uses half of the CPU |

Queries that waited for a view held all result memory of their tenant (F612). They now have a pool of their own. A limit for each index inside the tenant's would also protect the other views, but needs nested accounts.

## Result

`bin/scenario tenants --workers 1 --heap-megabytes 4096 --shards 8 --warmup-seconds 15 --phase-seconds 10 --load-percent 60 --release DIRECTORY`, four runs of each build.
Three nodes, the generator and the tenant's clients shared 8 vCPUs of an idle AMD EPYC guest with 32. Four runs went at once, two of each build, on one disk. The closed loop reached 20,100 to 21,400 requests/s before, and 18,400 to 21,200 after. No echo was recorded.
"After" lacks the turns of short queries. Cells are the range of the four runs.

| Load | Read p99 before; after, ms | Write p99 before; after, ms | Failed requests of the others before; after | The tenant's answers in 10 s before; after |
|---|--:|--:|--:|--:|
| None | 12-27; 12-73 | 39-264; 32-1,163 | 0; 0-88 | |
| Prefix searches | 307-459; 97-253 | 3,736-5,571; 248-696 | 3,760-14,117; 0 | 15-22; 13-20 |
| Logins | 168-309; 150-358 | 418-1,204; 762-1,999 | 0; 0-1,608 | 104-115; 65-85 |
| Purges of 100 ids | 144-338; 40-59 | 1,516-2,458; 212-995 | 0-5,891; 0 | 532-621; 224-285 |
| View builds | 479 to over 1% failed; 169-408 | 1,384-1,958; 758-1,368 | 83-4,144; 0-366 | None finished |
| Database creations | 2,327 to over 1% failed; 332 to over 1% failed | 3,654-8,847; 950-3,211 | 22,624-34,417; 0-12,435 | 802-1,126; 306-410 |

**The target of 1.5 times the healthy p99 is missed in every row,** and logins did not improve. Their guarantee is still 1.5 of these 8 cores, against 3 before, and the guest was about 75% busy on average.
Not separated, for lack of a profile: the guarantees themselves, the first half second before the pacing sets in, the compilation of paths that run for the first time, the tenant's own clients on the same cores, and the view that still builds during the creations.
A prefix search takes seconds and is not preempted between two segments.

The rate of logins on an idle node was not measured. `CpuBudgetTest` shows only that an account then gets all slots.

## Open

- Reads and writes of documents have no tenant in admission, so a flood of them is shed together with everybody else's. Exempting small tenants is not enough, because the limit of the replica set would refuse them. The dominant tenant must be refused earlier.
- Validation functions, the deletion of databases and index builds without a function are not charged.
- A tenant can raise its guarantee by sending many cheap requests.
