# Forwarded and hedged reads

## Problem

On 60 nodes, 95% of the reads reach a node without a copy. It asked two copies itself: four messages on connections that carry
too little traffic to share packets. Its choice of copies varied by shard, so it sent requests to nearly every node.

## Options

| | Fan-out (the parent of `77c3747`) | Forwarding (`77c3747`) |
|---|---|---|
| Messages outside the replica set, per read | 4 | 2 |
| Messages inside it | 0 | 2 |
| Sequential round trips | 1 | 2 |
| Nodes that a coordinator on 60 nodes addresses | Up to 59 | 20, and its own peers |

Forwarding was chosen on these counts and on a model of the messages alone, whose p99 on 60 machines was 57 to 71 ms for the fan-out
and 36 ms for hedged forwarding. **Its gain by itself on the real workload is not measured.** A comparison of 12 nodes on one machine ran at a
load average of up to 90, and its sampling windows missed the load, so it was discarded. `0e398d7`, which also has the shared connections and the
scheduler, made 2.5 socket writes per request on 60 machines.

## Hedging

The delay was four times the average latency, with no budget, and pings found the slow nodes. Now each hop tracks a percentile and an
average for each node, by work class, from the responses themselves.

- The hedge of a forwarded read is the old fan-out to the other two copies. It takes one round trip, and also succeeds when the
  coordinator reaches two copies that cannot reach each other.
- The first version capped the delay at 22 ms. One of the 60 nodes sent 1.4 quorum messages per forwarding message, where 1.05 are needed, which suggests an
  exhausted budget. The slowest reads then get no preference, so above that delay the timer now tracks the 90th percentile. The gain is not measured.

## Waiting for disks

Both figures are simulated time.

- **Competing updates beside a slow disk.** Two healthy copies refused each other's proposal and both waited for the third: 1.6 s, with disk
  delays of up to 2 s. Giving up would turn a 409 into a 503, and a timeout on the peer would make it refuse, and then need repairs, under ordinary load. The proposer
  now withdraws a contended proposal, and every pair finishes within 100 ms. Uncontended requests did not wait.
- **Reads of a hot document during a split.** Without a third copy, every read waited until both copies had synced the edit in flight. It now takes
  their prior states, and waits only if one copy is ahead. For 5,000 reads beside continuous updates, with disk delays of up to 20 ms:

| | p50 | p90 | p99 | Remote reads | Repairs |
|---|--:|--:|--:|--:|--:|
| Before | 3.2 ms | 15.8 ms | 29.4 ms | 5,266 | 24 |
| After | 0.8 ms | 11.4 ms | 25.1 ms | 6,917 | 1 |

The tail still follows the commit latency. Answering with the older state would be wrong: the newer one may be saved with the third copy.

## The profile

One of three nodes with one worker, closed loop, 100,000 documents, about 40 s after the start of the load, at `668e431`:

| Part | Share of CPU |
|---|--:|
| JIT compiler | 14.7% |
| Writing HTTP responses to sockets | 11.2% |
| Garbage collector and its method barriers | 6.6% |
| Encoding and decoding documents, with the copies of their bodies | 4.4% |
| `CompletableFuture` | 2.0% |
| Netty's HTTP decoder | 1.5% |
| Digests | 0.5% |
| Sending the interim reports of proposals | 0.1% |

No method of the coordinator or the quorum code exceeds 0.7%, and `request-path.md` records a tie for rewriting the codecs, so they were left alone.
Both interim reports stay: asking only one peer would save one of a write's eight messages, and make the write wait for that peer.
