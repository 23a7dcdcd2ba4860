# Stalls when a zone fails and returns

**Problem.** Writes and searches stalled for 0.3 to 4 s when a node failed or returned (K14), and the goodput of searches fell to a third during a heal ([C12](bugs/C12-searches-collapse-in-overload.md)).

## The protocols have no stall of their own

A temporary experiment ran the real workers in the simulator: 6 or 12 nodes in three zones, 2 ms on each link, and 20 to 60 µs for each task. Its open loop sent 1,500 to 3,000 reads, 1,000 to 2,000 updates and 100 searches a second, on skewed keys.
One zone was cut off, paused, killed or switched off for 6 to 12 s. Each case ran with one seed.

Through the other zones no request failed, and the slowest read, write and search took 45, 53 and under 90 ms. So no request waits for a timeout towards a dead zone.

**A wrong lead.** Searches through the healed zone first took 3 to 4 s. The simulated network drops messages silently, so a call of each barrier was still pending, presumably until its timeout of 5 s. The real transport closes such a connection after 4 s and fails its calls. With that modelled, the stall was gone.

The simulator charges no time for a document, so a catch-up ends within 250 ms. It cannot show stalls that come from CPU, and the experiment was not kept.

## Causes that were fixed

| Cause | Found by | Fix |
|---|---|---|
| A node that catches up declines at once. Its load report then has a low latency and spare time, so it drew queries. In an overload, admission took it for the spare copy, and its calls then went to the other copies without admission | Reading the router | The report has the share of shards that the node answers. It scales the capacity, and below half of the mean the node counts as backlogged while others are |
| Only the first copy of a shard declined searches while it indexed its backlog. On several replica sets, searches use all copies | The same | Any copy declines a call that says that no other was tried. Without that flag, all three could decline |
| A healed zone avoided the healthy zones for 2 s, and preferred its own stale copies. The exception applied only if *all* peers had been down, and those of the same zone never were | The same | It applies if most were |
| A returned node answered 1,150 requests with 503 within 1.3 s | The main job on twelve machines | Connection attempts last 1.5 s and pause for 0.2 s, so connections return up to 1.7 s apart. For 2 s after any peer's return, a lease read or quorum operation waits. A failed lease read is reused for 100 ms instead of 500 |

The first fix by itself, in the model of `QueryOverloadTest`, with twelve nodes of which one zone declines. Two zones can answer 100 queries a second.

| | Before | After |
|---|--:|--:|
| 225 queries/s, declined after 1 ms: goodput; highest latency | 50/s; 13.5 s | 100/s; 1.3 s |
| The same, declined after 300 ms | 50/s; 12.6 s | 97/s; 1.6 s |
| 75 queries/s: calls to a declining node, against an equal share | 102% | 26% |

The others have a simulator test that fails without them, and were not timed.

**Rejected on paper.** A flag in the report for any stale copy would take a node out of all queries for one stuck reseed. A memory of declines in each router needs a probe from every worker of the cluster, and those bypass admission.
Restarting all connection attempts when one succeeds would shorten the wait, but must abort attempts without racing their handshakes.

## What remains

One run of `bin/scenario failover --documents 300000 --warmup-seconds 15 --healthy-seconds 10 --fault-seconds 12` on an idle guest with 32 vCPUs, at 39,800 requests/s, with the first three fixes. Its three nodes use none of the load reports. Cells are p99 in ms through the two nodes that stay.

| Phase | Reads | Worst second of reads | Writes | Searches |
|---|--:|--:|--:|--:|
| Healthy | 13 | 18 | 81 | 144 |
| Paused | 12 | 16 | 76 | 119 |
| Resumed | 87 | **228** | **249** | **774** |
| Killed | 11 | 18 | 37 | 136 |
| Restarted | 12 | 16 | **279** | 213 |

The failure of a node costs nothing, and its return still does: K14 stays open. In the slow second of the resume the generator also received 12 s of overdue answers, and the two were not separated.
The scenario failed, for requests outside these phases, probably in the generator's first seconds, in which write p99 was 1.4 s.
