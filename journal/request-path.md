# The request path under load

Figures are from 8-core virtual machines that ran three nodes of two workers and the generator. Their
hosts were shared: repeats differ by 20% and machines by a factor of two, so only ratios from one
machine count. `baseline.md` has the starting profile; the index and the store have their own entries.

## What was tried

| Change | Gain by itself |
|---|---|
| Poll a busy loop at a fixed interval, and space contended barrier rounds 15 ms apart | Open loop at 20,000/s, one machine: 229 µs per request without, 210 with a 400 µs interval, 184 with 1 ms. Median read latency went from 1.5 to 2.2 and 3.5 ms. 500 µs was chosen. The two changes were not separated reliably: on two other machines the noise exceeded the effect. |
| End an iteration's tasks after 1 ms, and serve reads from the synced state | Closed loop, 1,024 connections: read p99 from 101 to 33 ms. Measured together, in a build that also had the shared text index. |
| Primitive maps in `Rpc`, an array in `ReplicaSet` | Transport from 4.2% to 4.6% of a profile that had shrunk elsewhere: no measurable gain. |
| Compact object headers, Netty's pooled allocator, no accessibility checks, a pre-touched heap | 118 to 113 µs and 130 to 105 µs on two machines, or 0 to 5% relative to the generator's own CPU. Only the headers were kept, for their memory. |
| Codecs on heap buffers of one class, open-addressing maps for copies and locks, no stage for a completed future | 112.3 and 112.6 µs in a paired run: a tie. Not kept. The profile had charged these places with the cache misses of the code before them. |
| The parallel collector with huge pages | About 12% relative to the generator. Rejected for its pauses. G1 with huge pages was a tie. |

Wrong guesses:

- **That the first profile showed steady state.** After 30 s of warm-up the same build measured
  193 µs, and after 60 s with more connections 118 µs. C2 needs about a minute on these machines.
- **That a task handed to `execute` lets the loop poll.** Netty checks its time limit only every 64
  tasks, so a chain of 1 ms index steps kept a healing node from its sockets for over 100 ms.
- **That waiting for a sync in a read is harmless.** With Zipfian keys a quarter of the reads meet an
  edit in flight, so the disk's tail became the read's tail. A copy now answers with the state
  before the edit, and the third copy settles the extra mismatches.

## Overload made healthy nodes look dead

The first failure detector called a peer unresponsive after 40 ms of silence, and proposals skipped
it. A saturated node is silent that long. It then missed writes, every copy reported `catching_up`,
barriers declined, and 3,000 queries failed with all nodes alive. There are now three levels: 40 ms
changes only the order of preference, 1 s stops proposals, and 2 s makes requests without a quorum
fail after one more ping. A copy that is catching up still passes a barrier if its peers are too.

A test of that last change exposed a livelock. A copy held an unsaved change that its peers lacked.
They refused its proposals, and their own quorum satisfied its read, so nothing repaired them until
anti-entropy ran. The copy now pushes its state before it retries.

## The heal

With the first limiter (15% growth per 50 ms, a floor of 2,000 documents/s), the returning node had a
read p99 of about 100 ms for the whole catch-up, while the other two stayed near 20 ms. The cause was
the task chain above, not the rate. The first round after the heal was also unlimited, and read 8,000
purge records in one task; it is now a probe a sixteenth of that size. Growth is 5%, the floor 1,000,
and a late timer counts as a slow read.

## Per-write checks against batch digests

Anti-entropy sends 24 bytes for each change and checks it with one lookup. The alternative is commit
`65c4055`, which is in the history but not in the tree; it passes 1,500 simulator seeds. Each copy
keeps the XOR of all its document digests for its last 16 states, and a pull carries the target's
last three. The source skips every change and purge record through the latest state in common, and
lists the rest per write. The XOR does not depend on how a copy orders or numbers its changes, the
short histories allow for writes in flight, and a mismatch needs no second round trip.

Both builds ran the main workload alternately, three times each, against the parent `1cbb49d`: 300,000
documents, open loop at 20,000/s, 70 s of warm-up. The share is that of the anti-entropy classes in a
15 s CPU profile of one node. The match rates are from one worker's counters and include the load.

| | Per-write checks | Batch digests |
|---|---|---|
| Share of CPU in anti-entropy | 3.6, 3.6, 3.9% | 3.0, 2.2, 2.2% |
| The same without queries | 1.8, 1.9, 1.7% | 1.0, 0.6, 0.9% |
| Positions with new changes whose latest state matched | | 93, 94, 94% |
| Changes that needed no check | | 93, 92, 90% |
| Query p50 | 21.6, 19.7, 21.0 ms | 23.2, 20.7, 20.5 ms |
| Query p99 | 42, 35, 37 ms | 51, 36, 36 ms |
| Cluster CPU per request | 165, 126, 156 µs | 181, 150, 143 µs |

The noise of the host hides a difference of 1% in the last row, so both builds also ran at the same
time on one machine, six times, with one worker per node at 10,000/s each. Batch digests used 4.4,
2.1, -0.7, 4.9, 2.4 and 0.7% more CPU per request, or 0.9% more on average relative to each one's
generator. Query p50 differed by at most 9%, in both directions.

**Per-write checks stay.** Digests save one point of the profile, and that does not reach the total.
The likely causes, which were not isolated: each put hashes its new state once more and updates the
history, each position grows by 25 bytes, and a position with new changes has only four on average.
Most of a round's cost is per shard, not per change. Digests also need a scan of all keys when a copy
opens.

Wrong guess: that two copies are almost never equal under load, because writes are always in flight.
That holds for a node. One of 128 shards gets about 40 writes a second, so it is usually idle.
