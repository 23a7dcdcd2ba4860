# R21: the purge feed skips an erased id

**Found by** an independent test on real processes, run by a model.

**Symptom.** A copy missed two orders for the same ids. A consumer that read it got up to 86 of 200 ids too few, without an error, and the receipts became `erased`.

**Cause.** The second order's purge record has a placeholder id, and the covers of both orders. Merges of one key complete in any order. If that record won,
the copy logged the removal under the placeholder, which the feed skips, and the first record then changed nothing.

**Fix.** A placeholder stays only if the merge adds exactly what its own record added (`PurgeRules.hidesEarlierPurge`). Otherwise the copy logs the document's id, or an unknown id, which the feed reads from a peer.
The placeholder of a field's history follows the same rule. Merging in log order would not suffice, because a recovery applies the records of orders first.

**Cost.** A consumer may read one more copy after a catch-up.

**Test.** `PurgeFeedTest.repeatedOrderDoesNotHideThePurgeThatACopyMissed`.
