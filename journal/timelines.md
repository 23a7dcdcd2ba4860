# Timelines: ordering purges and creations between clusters

## Problem

Epochs were integers, so two clusters that each purged an id both closed epoch 0. A restore then returned a purged id
([N1](bugs/N1-standby-restore-returns-erased-patient.md)), or silently dropped a later document (N311). Release 0.4.0 compared clocks for some of these cases.

## Options

| Option | Result |
|---|---|
| A vector in every leaf and cover | Exact, but at least 9 bytes more in each, and every edit needs its database's timeline. Rejected on paper |
| Integer epochs, and a separate vector that only restores read | An ordinary merge could not remove a leaf that a staging copy already holds, and leaves would need new epochs. Rejected on paper |
| An explicit count for the own timeline | An unsaved watermark of 0.4.0 on one copy, and its repetition after the upgrade, would add up to two epochs and remove a saved re-creation. Rejected on paper |
| **The root epoch is the sum of the vector, and the own count is its remainder** | Chosen |

A surviving leaf knew every purge in its covers, so it needs no vector. Any purge that it did not know raises the sum above its epoch, and the
existing watermark test removes it. On one timeline the vector only grows, so a timeline and an epoch name a life.

The vector counts first phases too. Counting only closed epochs would let a document that was created between the two phases survive another cluster's purge.

Data of earlier formats share one timeline. For them a conflict is reported if the purged generation shows that no purge found the tree.
So it is if two purges that both precede the upgrade [may collide](bugs/N1-erased-id-returns-from-other-cluster.md#purges-before-050).

## Cost, from the encodings

A leaf and a watermark of the own timeline have the size that they had. A restored leaf takes 9 bytes more, and an exported or restored watermark 12.
The first version tagged each new leaf with one byte. That made a full-disk test fail, and exposed known issue F1.

## Checks

`ClusterModel` runs the real merge. 200,000 schedules of 60 steps pass, and each of eight protocol defects fails within 5,000. It found two errors:

- A merge of two states that both have leaves reported no conflict.
- A database that receives its own exported count adds it twice. A restore always has a new timeline. A stream into a live database must take a new one, or subtract its own entry.
