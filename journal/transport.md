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

## One connection for all workers (0.3.0)

Spacing failed above because each worker pair had its own connection, with too few messages to combine. The first two rows
of the table are therefore reversed. Workers hand their frames to a network thread, which writes in rounds.

| Rule for the next round | Verdict |
|---|---|
| 160 us for each socket written | Not run. With two peers it allows 6,250 writes/s, over two per request |
| 160 us for each frame, at most 1 ms, or 2 ms with many sockets | Chosen. Below 6,250 frames/s the delay decays to one frame's |

The first version kept the workers' own connections in clusters of up to four nodes, to save a thread handoff. Side by side, with 3 nodes of
4 workers at 8,100 requests/s on one overloaded machine (load average 51 on 32 cores; one run):

| Connections | Socket writes per request | CPU us per request | Read p50 ms |
|---|---|---|---|
| Per worker | 1.43 | 442 | 19 |
| Shared | 0.53 | 450 | 23 |

The network thread cost 49 us and the workers saved 39, so all clusters share. The closed loop was not compared. On 60 machines at
163,000 requests/s, with forwarded reads, a node made 2.5 socket writes per request. Pings were a fifth of its messages, so the
round-trip probes were removed once copies were ranked by response times; on 3 nodes that took them from 0.25 per request to under 0.02.

Tried without a gain:

- **Reading the sockets only once per round.** Wake-ups fell from 3.4 to 3.1 per request, but CPU did not (487 and 531 us, at a load average
  above 100). It adds up to one round per hop, so it was not kept. With 21 peers it may gain more.
- **Pacing the loops at 1 ms from 5% utilization.** Both clusters were starved of CPU, so there is no result.

Defects on the way:

- Netty's decoder requests a read although `autoRead` is off, which defeated the bound on frames for a stalled worker.
- A full queue refuses messages, so nothing armed the progress timeout once the network thread had sent its heartbeat.
- The replay filter would have dropped a catch-up request that 256 requests on the other connection overtook. It is now per work class.

## Different worker counts

| Option | Verdict |
|---|---|
| A fixed number of workers on a variable number of threads | Not built. Each worker has a log, so a small machine would pay for the syncs of a large one |
| The sender splits a request | Not built. It learns the peer's count only after it has queued its first messages |
| The receiving worker relays | Chosen. Equal counts run none of it, and a method without a `WorkerRouting` is refused, never misdelivered |

A change version belongs to one worker, so between such nodes anti-entropy polls idle shards too.

## Workers' own connections in small clusters, again

The closed loop had not been compared above, and its profile charged 8% to the network thread. Separate runs on this machine differ by more than that, so one
build switched four changes on and off every 3 s, in all combinations, on a running cluster: 3 nodes of 2 workers on 10 cores, 300,000 documents on tmpfs,
1,024 connections, 65 s of warm-up and 96 s measured. Each value is the mean of the seconds with that setting; a difference has a standard error of 3.6 us.

| Change | CPU us per request, off and on | Read p99 of the median second, ms | Decision |
|---|--:|--:|---|
| Each worker uses its own connections | 119, 107 | 34, 28 | Adopted for up to four nodes |
| HTTP responses bypass Netty's pipeline and write queue | 113, 114 | 31, 33 | Dropped |
| 3 ms of tasks between two polls, instead of 1 ms | 117, 110 | 28, 34 | Not adopted, for its read latency |
| A busy loop polls every 1.5 ms, instead of 0.5 ms | 114, 113 | 32, 32 | Dropped |

A first run on the disk is void: other load stalled its syncs for up to 11 s. Sixty nodes keep the shared connection, because by count the workers' own
connections to the two peers of a replica set would raise the packets from 2.7 to about 3.8 per request.

Receiving a frame of 8 MB took its thread 10 to 20 ms, ahead of the reads behind it. Messages of 256 KiB or more now use the background connection.
