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
  revision without a remaining descendant into a cover of its subtree.
- The second phase appends no purge record if all three copies matched the first and no leaf remains. Omitting it always was wrong: a feed
  consumer that rereads the id between the phases can get the unsaved child, and would keep it. So while a copy is cut off, a purge by
  revision takes two records.
- Exact covers are keyed by the document id. The database's hash key would not do, because an export contains it. A reader who knows the id and
  guesses every body from the root on can still confirm the guess, as with any registry that recognizes a replicated revision. Covers of formats 1 and 2 are part of
  stored digests, so only exports and backups hash them. At first only exports did, with an empty key, which confirmed a guessed first revision without
  the id. They now use the id whenever the document has a leaf, as it does after a purge of some leaves.
- The purged generation is set only by a proposal. Raising it whenever a merge removes a leaf would break the rule that lets a
  repeated purge add no cover: every revision of an open epoch is above it.

## A remaining leaf with a stemmed history

The first version added no subtree cover if a remaining leaf's history ended above the named revision, because the leaf might descend from it.
One hot branch, or one conflict that was replicated without its history, then let the unsaved child of any older branch return.

| Option | Result |
|---|---|
| Always cover the subtree | If the named revision is a stemmed ancestor, another instance of the remaining leaf may have a longer history, in a backup or on a copy. The cover would remove a saved leaf |
| Cover it if the named revision was a leaf | A repeated purge no longer knows that, and a replicator can bring a stemmed ancestor back as a leaf |
| **Cover it, except below a stem boundary** | Chosen. The first phase records the oldest known ancestor of each such leaf. Every history from that leaf to the named revision passes through it |

A boundary is an exact cover under another hash key, so it matches no revision, needs no new format, and is dropped with its epoch. A backup's
leaf that is older than the boundary is removed, as the stem version in an export already did.

## What a hash cannot hide

A restore into an empty cluster has only the backup and the export, and must then refuse the purged revision `r` of id `x` and accept a sibling `r'`.
Whoever has these files and knows `x` can therefore restore them, compute the revision id of a guessed history, and replicate it: the 403 confirms the guess.
No encoding of covers avoids that. Only a secret outside the export would, whose loss would make every backup useless, or random revision ids, with which a retried
write would become a conflict.

A watermark drops every exact cover with a known epoch. It cannot drop the others, those of formats 1 and 2 included: the cover may name an unsaved
root of the next epoch, which only a cut-off copy holds.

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
