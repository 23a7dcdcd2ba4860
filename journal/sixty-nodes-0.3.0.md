# Sixty nodes with 0.3.0

Sixty servers and ten generators, each a virtual machine with 8 cores and 32 GB, in three zones. The network is a software tunnel with a round trip of
at least 3 ms, which takes about 1.5 cores of each machine. All runs used the same servers, and each is a single run. Percentiles are over the merged requests
of all generators, and a failed read counts as over the limit. No run had a wrong answer.

## The control

The network model sends only the messages of a read, at 163,000/s, with six nodes for each generator. Its p99, through the median generator and the range:
32 ms (29 to 42) with hedged forwarding, and 15 ms (9 to 23) with routing clients. Its pattern of 0.2.0 had 2.4 s, but that was the first step and
probably measured the opening of its connections. The model ran once, before all other runs, and showed no defective machine. Hosts changed later.

## 4M documents

| Commit | Workers | Clients | Nodes per generator | Requests/s | Read p50, p99, ms | Median search, ms | µs per request |
|---|--:|---|--:|--:|--:|--:|--:|
| 0.2.0 | 4 | Ordinary | 60 | 163,000 | 56, 142 | 344 | 574 |
| `0e398d7`, right after the load | 4 | Ordinary | 60 | 163,000 | 27, 130 | 157 | 635 |
| `0e398d7`, warm | 4 | Ordinary | 6 | 163,000 | 17, 41 | 64 | 616 |
| `24267b6`, right after the load | 2 | Ordinary | 6 | 163,000 | 17, 66 | 82 | 491 |

Six further runs are void, because the generators' scans ended up to 30 s apart and their measured periods barely overlapped. One of them is the closed loop
of 0.2.0, whose generators add up to 247,000/s. Later runs end by a common stop file.

- **The number of nodes per generator matters.** A generator that talks to all 60 has a p99 of 60 to 80 ms in calm seconds, probably because its own tunnel
  batches less. The step from 130 to 41 ms mixes that with the warm-up, and 0.2.0 was not run with six.
- A sampled node made 2.5 socket writes to other nodes per request. **Wrong at first:** the kernel's TCP counters gave 10 to 14, because they include the tunnel's own connections.
- **CPU per request did not fall.** At 2,700 requests/s a node is mostly waking threads: `finish_task_switch` has 14% of the profile, the threads that commit 16%,
  the network thread 11%, and the compiler still 15% after a minute. The shared connection saves packets and adds a thread hop. Removing the pings
  and spacing commits by 5 ms followed this profile; neither was measured by itself.

## 401M documents

397M have 150 B and 4M have 1.5 KB. The load ran at 1.2M to 1.4M documents/s. After `kill -9` of all nodes under load, `/_up` answered after 12 to 22 s.

**A rehearsal at `e5d301e`,** with 2 workers and a growing heap, had stalls of single nodes for 0.5 to 3 s. In a split these reach every generator.
The next runs had 4 workers and `-Xms3g -XX:+AlwaysPreTouch`, and such stalls became rare. The two changes were not separated.

**Ordinary clients at `f80c6d7`,** with half of the traffic on each size, so that every document could be read:

| Phase | Read p99 | Without one generator | Other requests that failed |
|---|--:|--:|--:|
| Healthy, 60 s | 54 ms | 45 ms | 0 |
| A node is killed and restarts as after a reboot, 90 s | 183 ms | 43 ms | 0.018% |
| A zone is cut off, 300 s | 157 ms | 49 ms | 0.075% |
| Heal, 82 s | 110 ms | 51 ms | 0.004% |

That generator had the same latency through all six of its nodes, and later showed 2.6 cores of steal. The third column explains the miss and does not replace it.
The data did not fit the volume that drops unsynced writes, so this "power loss" dropped none.

**Shard-aware clients at `f80c6d7`,** on the 4M large documents:

| Phase | Read p99 | Without that generator | Other requests that failed |
|---|--:|--:|--:|
| Healthy, 50 s | 4,555 ms | 47 ms | 0 |
| A node is killed and restarts, 70 s | 50.2 ms | 43 ms | 0.004% |
| A zone is cut off, 300 s | 2,064 ms | 2,056 ms | 47% of the completed ones |
| Heal, 63 s, while the generators sent their backlog at 253,000/s | 243 ms | | 0.24% |

**This split collapsed.** The cause was fixed later (`repair-storm.md`). One server of the majority lost 2 to 3 cores to its host. About 35 s into the split, calls between it and its only peer
began to exceed their timeout of 2 s, and that lasted until the heal, also through periods with 0.6 cores of steal. Every search needs that replica set, so searches failed.
Writes to it took seconds to fail and were retried, until they held the generators' write connections and stopped the writes to all other shards too.
The defective generator was stopped 60 s into the split, and its replacement could not start, because its first search failed.

**It recurred with ordinary clients at `b93ab3e`,** on the same replica set, about 25 s into a split of 240 s, and was sampled there. The slow machine had 48% steal.
It and its peer each queued 67 to 77 MB/s of quorum reads, at 2 to 3 KB per message, against 0.5 MB/s and 70 B on a healthy node, and completed only 14 merges a second.
Their connection had 3.4 MB queued and a round trip of 342 ms. The mean task waited only 15 to 50 ms, so queue delay shed too little.

By the code, those messages are read repairs: each loads the full history of a hot document, `ReadRepair.retryIfStalled` abandons it once the peer is silent for 40 ms,
and the retry loads it again. The retry budget counts attempts, not bytes. Untried fixes: keep waiting for a reachable copy if no other quorum exists, share one repair
among the requests for a key, and bound the bytes in flight to a peer by class. The defect was found after the final fault runs had started.

That run used the 4M large documents and nine generators, because the tenth had no documents. It started 2 minutes after a restart of all nodes.

| Phase | Requests/s | Read p99 | Other requests that failed |
|---|--:|--:|--:|
| Healthy, 59 s | 146,700 | 54 ms | 0 |
| Split, 240 s | 115,700 | 18 s | 45% of the completed ones |
| Heal, 59 s, with the backlog | 247,300 | 16 s | 0.07% |
| Closed loop with ten generators, 100 s after the heal, 15 s | 222,000 | 100 ms | 0.017% |

In that closed loop the median search took 8.4 s, so three quarters of the connections waited for searches. Whether the slow machine or the size of the index
was the cause was not separated. On 4M documents at `24267b6`, the 3 s in which all generators overlapped had 380,000/s, which is too short to count.

## After the repair storm, at `526055af`

New machines, 4M documents of 1.5 KB, 4 workers and a pre-touched heap. The build has the fixes of `repair-storm.md` and `search-at-scale.md`, and four
switches that were off except in the first table. Of 76 machines, the six with the most steal or the least speed in a 5 s CPU test were discarded beforehand.
The model then had a p99 of 36 ms with hedged forwarding (35 to 74 by generator), and 15 ms with routing clients (10 to 28). No machine was replaced after it.
Steal had a median of 0.2 to 0.3 cores in each phase, and 1.0 to 2.5 on the worst machine. Each figure is from one run, no answer was wrong, and `verify`
found 20,613,711 records identical at the end. The run with 401M documents was not repeated.

### Forwarding against fan-out

Three switches changed every 3 s, in all combinations, under 163,000 requests/s. Values are from the last 70 s. Packets are all that the machines sent, acknowledgements included.

| Switch | Read p99 of a generator's median second, off and on, ms | CPU | Packets |
|---|--:|--:|--:|
| Read two copies directly, instead of forwarding | 37.9, 31.7 | Equal | +20% |
| Write to the sockets every 2 ms, whatever the load | 35.5, 36.0 | Equal | -1% |
| Hedge 2 ms earlier | 35.5, 36.1 | Equal | +2% |

**Wrong guess: that forwarding is faster.** On shared connections, fan-out saves a round trip: the median read took 14.3 ms against 18.2. But it adds about 0.85 packets
per request, and write p99 rose from 43 to 48 ms. Forwarding stays, because it meets the read limit and keeps the repairs of a split inside the replica set.
Fan-out was not measured in a split or a closed loop. It is the read path of `77c3747^`, and what `DocumentReader.readDocument` does without its first branch.

On six machines, polling every 1.5 ms at any load saved 17% of the CPU and raised read p99 from 23 to 32 ms, so it was dropped. A profile there has the
same flat shape as on three nodes, but each step costs about four times as much, probably because its caches are cold after a wake-up.

### Through faults

| Clients | Phase | Read p50, p99, ms | Seconds over 50 ms | Update p99 | Median search | Failed reads, others, % | us per request |
|---|---|--:|--:|--:|--:|--:|--:|
| Ordinary, six nodes each | Healthy, 44 s | 18.3, 42.0 | 2 | 48 | 58 | 0, 0 | 616 |
| | Split, 75 s | 19.8, 50.4 | 23 | 70 | 67 | 0.088, 0.275 | 476 |
| | Heal, 39 s | 17.9, 44.0 | 5 | 54 | 55 | 0.003, 0.002 | 638 |
| Shard-aware, all nodes | Healthy, 39 s | 9.5, 28.0 | 0 | 32 | 39 | 0, 0 | 592 |
| | Power loss of a node, which restarts after 10 s, 50 s | 10.4, 33.3 | 0 | 36 | 48 | 0.002, 0.005 | 583 |
| | Split, 300 s | 11.5, 36.1 | 13 | 45 | 54 | 0.007, 0.016 | 444 |
| | Heal, 44 s | 11.5, 34.1 | 2 | 40 | 49 | 0, 0.0003 | 608 |

The CPU of the first three rows lacks two of the 60 nodes. The failures of a split come 30 s after its start, when the requests to the cut-off nodes time out.
No split collapsed, although a server of the majority lost 2.4 cores to its host in the first. The nodes made 2.2 socket writes to each other per request
of the healthy ordinary clients; with acknowledgements, also those to clients, they sent 3.8 packets.

The closed loop with 24,000 connections of ordinary clients served **560,000 requests/s** in the 30 s in which all generators ran, at 278 us per request.
Read p99 was 98 ms, the median search took 147 ms, and no request failed. Two earlier attempts are void: one had an invalid option, and one found an old stop file.
