# Barriers, idle shards and the heal

All figures are single runs of 3 nodes with 2 workers, on an otherwise idle 32-vCPU guest unless noted. They show
causes, not exact gains.

## Barriers

[Commit notices](commit-notices.md) later replaced the pacing in this section.

The median search took 37 ms at 40% load, where one alone takes 5 ms. Rounds started 15 or 30 ms apart, and the
source waited for its next commit before it answered, so one slow disk also delayed the searches of its peers.

A saved change is synced on two copies, so the synced state of the peer suffices. The change list has only each key's
latest sequence, though, and an unsynced change hides the saved one that it replaced.

| Option | Verdict |
|---|---|
| List the changes through the synced sequence | Wrong: it omits the hidden saved write. `REPLACED_STATES` removes the rule below, and its test then fails |
| Also list the unsynced digests, without advancing the cursor | Safe, but proposals in flight would make most rounds fetch, which waits for the disk again. Not built |
| Also list the digests that unsynced changes replaced | Chosen. It costs one queue entry per change |

The source still waits for its disk after a new incarnation or a change of its service state, and as the outgoing copy
of a move, because those pages must include every change that may yet be acknowledged.

Contended rounds now start a multiple of their average duration apart, between 4 and 30 ms. The same average selects the
peer and sets the hedge delay.

| 30,000 requests/s, 200,000 documents | Search p50, p99 | Read p99 | CPU per request |
|---|--:|--:|--:|
| Before | 37.6, 69.1 ms | 7.3 ms | 160 us |
| Synced state, two durations apart | 13.4, 29.3 ms | 7.4 ms | 177 us |

The two changes were not measured apart. Because of the CPU, the multiple is now three; that was not measured at this load.

Later the pause was switched within one run of 8 s steps at 24,700 requests/s, 40% of the capacity. Two of the six steps had a stalled disk and are left out.

| Rounds start | Median search | CPU per request |
|---|--:|--:|
| Three durations apart, at least 4 ms | 12.2 ms | 183 us |
| 1.5 durations apart, at least 2 ms | 9.4 ms | 177 us |
| Without a pause | 8.9 and 8.7 ms | 174 and 171 us |

So the pause saves no measurable CPU at this load. It is now three times what a round takes beyond 3 ms, which keeps it on saturated loops. With that rule
three steps at 27,000 requests/s had medians of 9.6, 8.6 and 8.8 ms, against 11.8 ms in a run before it. A long network delay looks like load, so the pause is also
at most 2 ms for each shard of the round. By calculation that takes 10 ms off a search on 60 nodes, and adds 0.15 messages per request there; it was not measured.

Each response also carries the source's sync delay. A node fails `/_up` while its own has been over 100 ms, and 8 times
that of every peer, for 2 s. An absolute limit would remove all nodes at once when a shared disk is slow.

## Idle shards

Every period sent a position for every shard. With 16,000 idle shards, three nodes on a busy machine used 3.1 cores, about three
quarters of them in rounds. A response now names the shards that changed since the previous one, and a link with an empty page
is left out until then. Barriers always send their positions, so a missed notification could delay convergence but not
change an answer. Recovery, moves, checkpoint expiry and the monitor visit only the copies that have work.
With that and like changes in the index and the eraser, they use 0.4 cores. The polls of indexes, registries, chunks and compaction still visit every copy.

## The heal

Catch-up runs in its own work class instead of a token bucket. It takes the class of queries if no other copy can answer them.
These limits remain:

| Limit | Reason |
|---|---|
| `catch_up.max_rate` | The scheduler does not see a slow network link |
| 4 concurrent steps, each waiting for the sync of its previous 64 documents | They bound memory, and what catch-up adds to a commit |

`catch_up.min_rate` and `catch_up.target_read_latency` are accepted without effect, so that no `node.yaml` stops working.

| `heal` at 50,000 requests/s, split of 30 to 35 s | Read p99 in the split: median, worst second | Worst second of the heal | Failed writes in the split | Time to converge |
|---|--:|--:|--:|--:|
| Scheduler and work class, 500,000 documents | 56, 192 ms | 128 ms | 0 | 9.5 s |
| Commit steps ahead of writes, 300,000 documents | 17, 24 ms | 28 ms | 6,652 | 7.2 s |
| Also interim responses on arrival | 16, 23 ms | 25 ms | 7 | 8.0 s |

The second row also has the longer interval and other changes of the transport and the index.

Giving reads the first turn was not enough. With two copies, no third settles a difference, so a read of a hot document
waits for a commit. Closing and finishing that commit each queued behind all started writes. Likewise, a proposer applied its
change only when the peer's interim response had passed that queue, and held the key's lock until then.

The loops of the majority are still saturated at this rate. Write p99 is about 1 s in the split, and 2% of the searches are shed.
