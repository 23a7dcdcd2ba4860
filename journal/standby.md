# Standby cluster

**Problem.** A lost region lost everything since the last backup, and a second site fed by a replicator kept every erased patient.

Only the choices were built, so the alternatives have no figures.

| Question | First plan | Choice and reason |
|---|---|---|
| Who drives the stream? | The standby pulls | The primary pushes. Its next message tells it of a forced promotion, and a handover and a reshard are pushes too |
| How do purges travel? | The standby is a purge consumer, with expiry and reseed | As covers in the state scan. They are permanent, so nothing is pinned, expires or reseeds |
| Does a standby serve reads? | After a check of the primary's purges | No. That check costs the round trip of a read from the primary, and fails with it |
| How are states merged? | As in a restore | As between copies. With one writer at a time, versions are comparable, so nothing is ambiguous |
| Failback after a planned promotion | A new timeline | `Timelines.importState` subtracts the own count, so no document is copied |
| A selector rule of a former primary | Runs again under its id | Runs as a new order. The original's request is purged, and its cover refuses a second one |
| Rejoin | | Hand over, erase, and copy again: the versions of both databases have diverged. See [the merge](rejoin-merge.md) |

## Wrong guesses

| Guess | Found by | Correction |
|---|---|---|
| Admission can take every leaf of a handover | The simulator, with `revs_limit` 4 | It refuses an unknown tree of a once purged id, which lost saved writes. `HandoverMerge` adds such a tree itself |
| A handover can compare imported states | The simulator: a rejoin never ended | A cover names a removed life by its exported timeline, so both states are compared in that form |
| A standby may apply every decided rule | An independent fault test | A plain selector dropped the matches that the primary admitted after erasing it. It is now sent as erased |
| The audit can record that an order has arrived | The same test | No audit runs while an order is held or a node is down, so a forced promotion failed old orders. The checkpoint now carries them |
| Covers need no check of legal holds | The same test | A handover purged a held document. It now stays unresolved |

## Measurements

One run each of `bin/scenario regions`, with both clusters, the proxies and the generator on 8 cores: 200,000 documents, `q=128`, and a round trip of 80 ms.

| Measure | Result |
|---|---|
| Lag at 21,900 requests/s of 40,000 offered, so about 5,400 written documents/s on saturated cores, warm-up included | p50 4.2 s, p99 6.4 s. The target is 5 s at 10,000 |
| First copy | 17.5 and 11.4 s |
| Planned promotion, from the start of the command to an answer | 1.7 to 3.1 s. The longest edit took 4.6 and 6.2 s, with retries on random nodes of both clusters |
| Forced promotion | 1.1 and 1.4 s |

On 16 busy cores, with 50,000 documents and about 950 written documents/s, lag p99 was 1.4 s. It was not measured at the target rate, or on 5M documents. One node sends all shards, and one receives them.

## Limits

- Reasoned, not tested: a standby copy that is down during a forced promotion may hold the only instance of such a state. Its stem version could later remove an edit of the new primary.
- Each demotion reads all receipts and rules, so its duration grows with them.
