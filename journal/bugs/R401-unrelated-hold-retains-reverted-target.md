# R401: an unrelated hold kept an order from erasing a reverted document

**Found by** an independent test on real processes, run by a model. No release had it: the first fix of [D382](D382-order-purges-target-of-another-hold.md) caused it.

**Symptom.** A restore had reverted a document, which was later held and ordered erased. After the release of its hold, it stayed readable under a hold of another partition, which the receipt named.

**Cause.** Every target below a discarded leaf counted as missing, whichever restore or deletion had discarded that leaf.

**Fix.** The marker counts only for an order that a restore or reshard brought into the database, and not for a state that the order's record has as the held one.

**What remains** (reasoned, not reproduced). Below feature level 6 the record has no states, so the bug still shows if a restore or reshard follows the order.

**Test.** `RestoredHoldTest.unrelatedHoldRetainsNoTargetThatWasRevertedBeforeItsOrder`.

**Cost.** About 20 bytes in the record for each such target.
