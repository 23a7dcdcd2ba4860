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
