# R22: after `accept-loss`, a held order becomes `erased` while its targets are served

**Found by** an independent test of an earlier fix, run by a model.

**Symptom.** All holders of a shard returned on former directories. After `accept-loss` and the release of the hold, the receipt was `erased`, and both targets were served.

**Cause.** The first fix of [R8](R8-receipt-says-erased-after-accepted-loss.md) exempted held orders, because all copies had their purges. Copies that roll back do not.

**Fix.** The exemption is deleted. A failed order still purges the targets that it retains.

**Test.** `OrderAfterLossTest.acceptedLossFailsAHeldOrder`.
