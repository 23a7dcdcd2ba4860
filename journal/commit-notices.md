# Commit notices

**Problem.** A query waited for a paced anti-entropy round, for the sync of what it indexed, and then for up to two pages of its confirmation, each after another sync.
Every message queued behind the queries of both nodes. On three nodes of 2 workers at 70% load, the median search took 40 ms, and a read 4.5 ms.

| Option | Verdict |
|---|---|
| Push a notice to both peers after each commit | Not built. A database without queries would pay for it, and it needs gap detection. A query still needs a round trip for the peer's position |
| Evaluate during that round trip, and again if it brings a change | Not built. A lagging copy would evaluate twice, exactly when it has no CPU to spare |
| Rounds without a pause | Not built. A round reads purge records on another thread, and a fetch delays the next round |
| **Poll for the notice: the position and the changes are one response** | Chosen. The cursor is in the request, so loss and reordering need no rule |

A query now waits for one round trip. If its copy has changes that the notice did not confirm, it then waits for the local commit and, at the same time, for a round trip and the peer's commit.
So under constant writes there are still two round trips. Pushed notices would save at most one, and nothing while a commit takes longer than a round trip (reasoned).
Rounds and confirmations remain as the fallback. The pacing of rounds, their detector of slow peers and the sync wait of the indexes are gone.

A notice has no purge records, because each one is committed with a change of its key or of the rules. A copy fetches directly only documents whose id it holds; its own purge record needs that id.

**Measurements.** One run each on 9 cores of a busy machine, with 300,000 documents, at 60% of the capacity that the same run had measured. The rates differ, so this is no exact gain.

| Commit | Requests/s | Search p50, p99 | `_changes` p50, p99 | Read p50, p99 | CPU in `replication/sync` | All CPU; the JIT compiler's part |
|---|--:|--:|--:|--:|--:|--:|
| Before `779e2acc` | 20,500 | 26, 189 ms | 26, 150 ms | 3.6, 23 ms | 5.4 us | 189; 25 us |
| `779e2acc` | 15,700 | 14, 118 ms | 15, 58 ms | 2.8, 19 ms | 3.6 us | 214; 45 us |

The profiles show no cause of the lower capacity in the changed code, but one pair cannot exclude one. In earlier profiles, the handlers of rounds fell from 3% of the CPU to 1%, and polls added 1.4%.

**Failure.** The first version sent each poll at once. In a closed loop the median search took 643 ms, against 164 ms before. That build had other changes too, but queries no longer shared index batches, and indexing used up the share of their class.
A poll now waits behind the queued queries, and indexing that a query awaits has its own class.

**Missed target.** Search p99 is 243 ms at 70% load on an idle machine ([the last phase of a heal](heal-and-rebuild.md)), against 50 ms. Write p99 was 88 ms in the same seconds.
A search waits for the slowest of all workers and two disks each, so it probably sees every such stall. Their cause was not found.

**Checks.** 2,500 simulator seeds and over 1,300 with `--orders` passed. `NoticeMutations` and `CHANGE_CONFIRMATION` hold the weakened variants, and each fails its script.
One of them was a wrong answer before: a peer confirmed a replicated revision although it kept another body for it.
