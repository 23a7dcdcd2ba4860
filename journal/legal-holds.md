# Legal holds live in the metadata, and copies enforce them

**Problem.** Any database administrator could purge records that a court had ordered kept. Everything else in the system is built so that removal wins: covers merge by union, and an
erasure rule drops matching leaves in every merge. A hold must therefore stop a removal before its first effect. It can never undo one.

## Where a hold is stored (reasoned; only the last was built)

| Option | Result |
|---|---|
| A second kind of rule in every shard, decided in the batches of orders | The original design. A deletion and a restore are metadata commands, which could not test such a rule atomically. Rules are permanent, and holds end |
| A property of the database, tested by the coordinator | Needs a quorum read before each edit once a selector hold exists. A purge that a paused node sends hours later is never tested again |
| **A property of the database, tested by the proposer and by each peer** | The state that is tested is the one that the proposal compares. Moves need nothing, and a deletion is refused in the command that would start it |

A coordinator has a lease, so it knows every saved hold. A copy may not. Each edit and query therefore carries the version of the coordinator's holds, which is one byte without any, and an older copy declines.
That also makes a 403 current without a further read.

## Orders

An enforced rule would drop a held match on every copy.

| Option | Result |
|---|---|
| Give held leaves an exemption, as after a release | A backup from before the order lacks it, so a restore would omit the held document |
| Keep the retained keys in the order's hidden documents | A registry export has only receipts, so a restored order could not finish |
| **List the keys in the rule** | They reach every copy, backup and registry export together with the selector that they limit |

A *deferred* target is purged by an ordinary edit, so the test on the copies is the only one that must be right. The scan only selects the targets that can skip it:
those that it found uncovered under holds at least as new as the order's. Deferring every match would have been simpler, but a rule is kept forever.

The purge of retained targets is a job of its own. As a step of the order it would have waited for the audit, which needs all three copies.

## Wrong guesses

- *A query can take the version of the holds from the node's latest metadata.* The simulator lets that be older than the request's, and 9 of its first 31 seeds listed a blocked document. It now takes the maximum.
- *A `_purge` of several ids needs no change.* It would have purged the uncovered ids and answered 503, on every retry. With holds it now reads all ids first.
- *The release of a hold needs to visit only the orders that name it.* With two concurrent releases, an order can name only the first while the second still refuses its purge. A release now visits each order that names any released hold.

## Evidence

`bin/simulate --holds` lets any number of nodes miss a saved hold, which is more than the metadata group permits. Before scans were compared with the order's version of the holds, 10 of 179 seeds lost a held document.
`LegalHoldTest` scripts the stale copies and the restores, and each of the four `HoldMutations` makes one of its tests fail. The first two versions of one test passed under their mutation, because no stale node ran the batch.
The final protocol passes 3,300 seeds, or 37 simulated hours.

In the [profiles of the access log](access-log.md), `HoldSet` had under 0.02% of the samples without a hold, and 0.8% in one profile with a selector hold that matched nothing.

**Not done.** The indexes know no holds, so `total_hits` includes documents whose reads are blocked. Facets first did too, and an independent test by a model read a blocked value from their labels. They now get 403, as reductions do.
