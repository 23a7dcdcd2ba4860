# C12: an overload halves the goodput of global searches

**Found by** an independent test, run by a model, and by the run on [sixty nodes](../sixty-nodes-0.5.0.md).

**Symptom.** Twelve nodes of one worker answered only half of their searches in two of three runs of `bench --documents 1500000 --rate 16000 --query-factor 12 --connections 4096 --timeout 10`.

## Causes and fixes

| Cause | Fix |
|---|---|
| Each coordinator admits at least 64 queries, and every one of them queues on a node of each replica set. Sixty nodes that answer 480 a second thus queue for 8 s or more, beyond hedge delays and client timeouts | `BacklogMonitor`: the copy, which alone sees the whole queue, notifies all recent callers. They use other copies, or refuse a new request before its first message |
| Queries ran on for 60 s after their client had gone, after another shard had failed them, or after a hedge had won | `QueryContext` ends the query with its request. `Rpc.cancelCall` cancels its calls, and a copy tests its `QueryTicket` before each step |
| One declined shard repeated the whole query on all nodes, about ten times within 2 s | Only the declined shards are repeated |
| A second round of a search waited behind all new searches, and could be shed after all nodes had worked for it | It is a continuation: never shed, and first in the queues |
| All calls of a node that became slow were hedged, outside the budget | Only its probes, one a second, are. During a backlog, only calls to an unreachable node are |
| Without zones, all coordinators outside a replica set chose its lowest node | They choose by their own id modulo the number of equivalent copies |
| A `_find` whose indexed scan was refused for overload repeated it as a full scan | It returns the 503 |

`PeerHealth.computeCost` has the same tie-break, but only copies use it, to choose among their own peers. There it forms a ring.

## Rejected on paper

- **Dividing each coordinator's limit by the node count** refuses one client with a pool of 100 connections on an idle cluster. Its signal, the newest finished query, also follows any cheap query.
- **Queueing the excess on the coordinator.** In FIFO order it waits just as long, and in LIFO order it starves some connections of a closed loop.
- **A mark in each response.** A worker of sixty nodes routes three searches a second, so it would have to probe each of three copies to learn their state. Those probes alone are 180 to 720 searches in flight.
- **Shedding earlier on the copies.** Twenty saturated nodes refuse independently, and each refusal wastes the work of nineteen.

## Measurements

Nodes of one worker, two on each core, with `-Xmx32g -XX:SoftMaxHeapSize=500m -XX:TieredStopAtLevel=1`, 60,000 documents and q=128. A small heap hides the bug, because its `result` share admits 22 searches.
The peak is `bench --query-factor 12 --connections 192`. The overload is an open loop of 15 s after 17 s of warm-up, with 95% of the peak's other requests, 1.6 times its searches, 4,096 connections and `--timeout 10`.
The three clusters ran at once on separate cores of an otherwise idle 32-core AMD EPYC guest, and the builds alternated. Each figure is one run.

| Cluster | Build | Peak, searches/s | Goodput, searches/s | Ratio | p99 of `query`, s |
|---|---|---|---|---|---|
| 12 nodes | Before | 230, 265, 301 | 263, 177, 258 | 1.14, 0.67, 0.86 | 9.2, 10, 10 |
| | Without the index's queue | 262, 339, 303 | 259, 288, 293 | 0.99, 0.85, 0.97 | 3.1, 3.3, 3.0 |
| 12 nodes, 3 zones | Before | 260, 240, 290 | 101, 122, 199 | 0.39, 0.51, 0.69 | 10, 10, 10 |
| | Without the index's queue | 278, 317, 331 | 247, 284, 287 | 0.89, 0.90, 0.87 | 3.6, 3.7, 3.3 |
| 18 nodes, 3 zones | Before | 338, 446, 451 | 242, 104, 301 | 0.72, 0.23, 0.67 | 10, 10, 10 |
| | Without the index's queue | 289, 412, 393 | 460, 608, 513 | 1.59, 1.47, 1.31 | 1.3, 2.7, 2.6 |

"Without the index's queue" has all fixes except that the index neither drops cancelled searches nor prefers continuations. The other fixes were not measured separately.
The closed loop did not saturate 18 nodes, hence the ratios above 1. Read p99 in the overload rose from 62 to 82 ms to 64 to 115 ms.

The final build ran later, without the former one beside it, and the 18 nodes got three times their peak:

| Cluster | Peak, searches/s | Goodput, searches/s | Ratio | p99 of `query`, s |
|---|---|---|---|---|
| 12 nodes | 272, 310, 212 | 328, 242, 287 | 1.21, 0.78, 1.35 | 3.2, 5.1, 3.2 |
| 12 nodes, 3 zones | 286, 312, 220 | 318, 260, 294 | 1.11, 0.83, 1.33 | 3.1, 5.6, 2.6 |
| 18 nodes, 3 zones | 327, 328, 256 | 877, 731, 677 | 2.68, 2.23, 2.64 | 3.0, 2.7, 2.9 |

One run missed the goal of 0.8. The peak itself varied by 46% between runs, so these figures show no gain from the index's queue, which matters for data outside the page cache.
One closed loop on 18 nodes had 11 failures, whose cause was not recorded.

On [sixty nodes](../where-the-time-goes.md), goodput was 395/s at 800 offered and 473/s at 1,600, where 5% and 1% had succeeded before.

**Open.** There, 12% were refused at 400/s, below that peak. In the 24 s after the heal of a zone, goodput fell to 143/s, with 90% refused.

The model of `QueryOverloadTest` shows such a fall at three times the capacity, if one zone holds each call and then declines it, as a copy that catches up does for the 5 s of its barrier.
Coordinators avoid a returned node for only 2 s. After that it answers nothing, so it reports no backlog, and admission takes it for the spare copy. Its calls later go to the other copies without admission, and hedges are limited to their budget.

| The zone's calls | Goodput, where the other zones allow 0.67 | Highest latency |
|---|---|---|
| Declined after 0.3 s | 0.33, and no refusal | 16 s and rising |
| Declined after 1, 3 and 10 s | 0.33, 0.5 and 0.5 to 0.6 | 3, 4 and 12 s |
| Never answered | 0.01 to 0.05 after 10 s | |
| Any of these, at half of the capacity | All | 0.6 s |

The model charges each call the same, so it overstates a fallback that divides a node's shards between two copies. That this is the cause on sixty nodes is not confirmed.
From 0.7.0, a node whose [load report](../placement-width.md) has a query latency above 1 s counts as backlogged while others send notices. With calls held for 5 s, that lowers the median latency in the model from 11.7 to 1.1 s at the full goodput, but the p99 is still 4.2 s.
A copy that declines sooner is [covered by the share of shards that it answers](../zone-return.md). Sixty nodes have run neither.

At 85% of the capacity the model refuses nothing with exponential service times, and up to a fifth for seconds if 5% of the calls take 75% of the time. A queue of a second is then real, so that refusal is the designed one.

**Tests.** `QueryOverloadTest` runs the real router and `Rpc` on up to sixty simulated nodes in front of FIFO servers, has a case for each cause, and an expected failure for the heal. `QueryQueueTest` tests the queue of the indexes, and `RunningQueriesTest` the exemptions.

**Cost.** On more than three nodes, a query gets 503 once all copies of a shard have a queue of a second and 64 calls, even if its clients have fewer than 64 connections to each node.
A backlog is detected after about 0.8 s, so a step to eight times the capacity first queues 6 s of work in the model. Notices and remote cancellations wait for feature level 6.
