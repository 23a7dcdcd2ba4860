# C21: an order by ids that resumes after a reshard purges every possible key

**Found by** an independent test of an earlier fix, run by a model.

**Symptom.** An order of 20,000 ids that ran during a reshard from 1 to 128 shards was still running after two minutes.

**Cause.** The first fix of [R12](R12-order-fails-in-reshard.md) purged each target in all 128 children, because a request has keys and no ids.

**Fix.** The reshard reads each target in the frozen database. A document's id gives its one new key, and a purged target needs nothing. Those purges run first.

**Remains.** An absent id still takes one purge in each child, because its cover must refuse it there. The test's order has 19,000 such ids, so it still runs for minutes, with its documents gone.
Storing those covers during the freeze would refuse all writes for about as long.
Not tried: letting a reshard wait for the running orders by ids before its freeze. That saves the purges, but not the covers, which the reshard copies to each child anyway.

**Test.** `ReshardedOrderTest.resumedOrderPurgesOneKeyOfADocumentAndEachKeyOfAnAbsentId`, which has the remainder as an expected failure.
