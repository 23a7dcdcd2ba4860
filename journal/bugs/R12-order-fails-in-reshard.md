# R12: an order fails in a reshard, and claims to stand

**Found by** an independent test, run by a model.

**Symptom.** An order that ran at the switch of a `reshard` became `failed` with the scope `targets_and_matches`, but refused no match. Some had purged documents, and reported none.

**Cause.** Its request and decision named former keys and shards, so its job gave up. The scope depended only on the submission.

**Fix.** The reshard's last step converts the request, and completes a stored decision in the copy before that serves:
the shards that lacked the decision would otherwise admit matches, which its rule would then drop uncounted. The converted documents have the form that 0.5.0 reads.
A failed order now has the scope `partial`.

| Rejected | Reason |
|---|---|
| Waiting for the orders before the freeze | A steady stream of orders would starve the reshard, and a held order can last for years |
| Applying the decision through the rule protocol | The first attempt. Both databases refuse edits then, so the changes travel as states of the stream |

**Cost.** The freeze includes one read for each unfinished order, and for each target of a running one. An id without a document is purged in each child shard.
A selector order still fails if it was decided before a restore and is undecided again at the reshard.

**Test.** `ReshardedOrderTest.reshardFailsNoOrder`.
