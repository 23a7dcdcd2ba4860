# Transport between nodes, and file access

System calls and wake-ups dominate the cost of a remote call: a round trip measured 20 to 22 us of CPU with one message
per write, and about 3.5 us with 64. The choices below follow from that figure and from failure behavior; their
alternatives were not built or measured.

| Choice | Alternative | Reason |
|---|---|---|
| Worker i connects to worker i | One connection per node pair | A shard has the same worker on every node, so no message changes threads. The cost is a cluster-wide worker count and smaller batches. |
| One frame and one write per peer, at the end of a loop iteration | A write per message, or a flush timer | Batches grow with the load, and an idle node adds no delay. |
| Connections carry both directions | One per direction | TCP acknowledgements travel with the replies, and a node can answer one whose address it lacks. |
| Heartbeats only in answer to data | Periodic heartbeats | 60 idle nodes with two channels each would exchange 7,080 heartbeats per period. |
| Close after 4 s without an answer, with `SO_LINGER` 0 | TCP's own retransmission | Its backoff reaches minutes in a long partition, and would deliver old bytes afterwards. |
| Refuse messages while a peer is unreachable | Queue them until the next attempt | The caller can use another copy at once. |
| CRC32C per frame | TCP's 16-bit checksum only | An altered message would be stored with a valid checksum. |

Files go through the C library by the foreign function API. `FileChannel` has no `RWF_NOWAIT`, which lets an event
loop read cached data without a thread handoff, and it reports a full disk only as localized text.

On a 32-core machine shared with other work, `bin/purgedb dev --nodes 60` served after 29 s, a rebuild included. With one
database of 128 shards and no traffic, the nodes together used 9.9 GB of memory and, 5 to 10 s after its creation, 2.2 cores.

## Spacing the flushes on 60 nodes

With 59 peers nearly every message is a packet of its own. The commit "Space the flushes to a peer on a congested network" let a worker wait a third of
the median round trip, at most 8 ms, between two flushes to one peer. It was switched on and off every 12 s on one running cluster of 60 machines.

| | Off | On |
|---|---|---|
| Closed loop, requests/s | 212,000 and 207,000 | 216,000 and 216,000; 220,000 with half the round trip |
| Open loop at 163,000/s, read p99 of the median generator | 59 and 56 ms | 53 ms |

About 3% on a network that is unusually expensive per packet did not justify a second feedback loop, so it was removed.
