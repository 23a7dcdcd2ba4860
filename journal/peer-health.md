# One record of slow peers

Seven classes decided when to ask another node, and five whether a node is slow, each with its own constants.

| Now | Replaces |
|---|---|
| `PeerHealth`: the average latency of each node, the hedge delay, the hedge budget and one timer | `HedgeTimer`, `ResponseTimes`, `SlowNodes`, and the timer of `ShardRouter` |
| `HedgedCall`: one node after another | The attempts of `IndexArbiter` and of chunk reads. A chunk read waited 5 s for a paused node, and now 200 ms |
| `Backoff` | The delays of `RetryPolicy`, `ShardRouter` and the command line |

## What did not merge

- **One instance for each node and work class** was the plan. A forwarded read takes two round trips and a digest read one, so each type of call has its own instance.
- **A percentile as the hedge delay of queries** was rejected on paper. Their latency depends on the query, so it would repeat the most expensive 5% on a second node.
  `ShardRouter` still compares the calls of one query with each other, and reports a timely call as a latency of 0.
- **Quorum reads, forwarded reads and edits** use the timer and the budget, but not `HedgedCall`. A read needs two equal answers, and an edit must not run twice.
- **`FailureDetector`** finds silence, not latency. **`SyncDelayMonitor`** and **`SlowLeaderDetector`** judge the local disk and the local leader.
- **`LeaseRead`** has one timer, after which it asks all nodes. Loops that poll at a fixed period keep it.

## Changed behavior

A node is slow only after three late answers, which was the rule for queries alone. The record for queries is per worker instead of per node, so it needs no lock.
A slow node gets a probe query each second from each worker, and one timely answer restores it. `ShardRouterTest` and `ForwardingTest` passed with unchanged assertions.

## One rule for hedges

The timer and the budget were shared, but six classes still had their own condition for a hedge. They now call `PeerHealth.shouldHedge`, and supply only whether another node is likely to be faster.
The rule takes the best of each:

| Rule | Was only in | Now also prevents |
|---|---|---|
| No hedge beyond the budget while the node delivers other late answers | `ShardRouter` | A saturated node got a second confirmation for every call older than 50 ms, and a round for every barrier older than 120 ms |
| No early hedge to a copy that is catching up | `ChangeConfirmation` | A read that had asked such a copy waited for its answer before its second round |
| A hedge at once if the node is silent | All but `ChangeConfirmation` | A confirmation without budget waited 50 ms |

The cost: without budget, a confirmation now waits 120 ms for a stalled disk, instead of 50. The gain of this rule was not measured by itself.

**Why avoiding a returning node had [gained nothing](write-tail.md#changes).** The outage was noted for each shard, and only when the node's rank was computed. That is skipped while the first two
copies are healthy, so half of the majority never noted it. A simulator test of the new rule found that. `FailureDetector` now records the outage once for each node, and the order of the copies
also uses what anti-entropy knows of each peer.

`LeaseRead`, `SyncDelayMonitor` and `SlowLeaderDetector` stay separate, for the reasons above, and so does the bypass of a silent copy by an edit. The plan's single record of all timeouts was not built.
