# A purge by revision in two phases

## Problem

Release 0.2.0 stored a purge of every leaf as one watermark at the highest leaf. Two interleavings broke it:

- An update reached one copy, which stopped. The others purged the parent and answered `remaining: []`. The child
  was above the watermark, and spread when the copy returned.
- A purge reached one copy, which stopped. The others saved a conflict of the same generation. The watermark removed it
  when the copy returned.

The simulator missed both because its checkers encoded the same rule: only named revisions counted as purged, and a purge
with an unknown outcome might remove anything up to its generation for ever. Two scripted tests even asserted these results.

## Options

| Option | Result |
|---|---|
| Close the epoch in one commit | If that commit reaches one copy only, it later removes every update that the other two saved meanwhile |
| Close it once a peer, or both, report the first phase as applied | The peers can lose power before their sync while the proposer keeps its watermark: the same loss |
| Answer once all three copies synced the first phase, and close the epoch afterwards | The unsaved child can be in a delayed repair message, or on a former disk, of a copy that has since recovered. It returns if it arrives before the watermark, or if the proposer crashes. Every purge would also wait for the slowest disk |
| Let the copy that meets the child decide whether the first phase was saved | It needs the answer of the other holder, so a merge could block on a stopped node |
| **Two commits** | Chosen |

A watermark may be durable anywhere only after the first phase is durable twice, and must itself be durable twice before the answer.
We found no way around two sequential commits with three copies. A sole copy and `"*"` need one.

## Decisions

- The first phase is an ordinary proposal, so the two copies that acknowledge it had the same leaves. A repeated purge proposes
  again although it adds no cover. A quorum read would not do: after a repair, a holder of the result may also hold a newly saved child.
- A purge of only some leaves had the same defect, which the design did not cover. Its second phase turns the cover of each named
  revision without a remaining descendant into a cover of its subtree. It does not if a remaining leaf's history is stemmed above that
  revision: the leaf may descend from it, and the cover would then remove the document from an older backup.
- The second phase appends no purge record if all three copies matched the first and no leaf remains. Omitting it always was wrong: a feed
  consumer that rereads the id between the phases can get the unsaved child, and would keep it. So while a copy is cut off, a purge by
  revision takes two records.
- Exact covers are keyed by the document id. The database's hash key would not do, because an export contains it. A reader who knows the id and
  guesses every body from the root on can still confirm the guess, as with any registry that recognizes a replicated revision. Covers of formats 1 and 2 have no id
  to key them with, and their digests are stored, so only exports hash them, which hides the parents.
- The purged generation is set only by a proposal. Raising it whenever a merge removes a leaf would break the rule that lets a
  repeated purge add no cover: every revision of an open epoch is above it.

## Cost

Three nodes with 2 workers on one shared 32-core machine at a load average of 20, `q=8`, documents of one revision. Three
alternating runs after one for warm-up; each has 500 sequential purges of each kind, then 60,000 in batches of 200 on 8 connections.

| | 0.2.0 | Two phases |
|---|---|---|
| Median latency by revision, ms | 2.75, 3.21, 2.41 | 4.91, 3.81, 3.71 |
| Median latency of `"*"`, the control, ms | 3.04, 2.50, 2.35 | 2.98, 2.58, 2.20 |
| Batched purges per second | 83,500, 89,700, 89,800 | 44,000, 44,900, 47,900 |
| CPU of all nodes per batched purge, µs | 81, 65, 53 | 128, 117, 122 |

Purges are 1.8% of the main workload's operations, so this adds about 1 µs per operation. A wholly purged id still takes 22 bytes of
registry, and one purged with `"*"` 4 bytes less than before.
