# C21: an order by ids that resumes after a reshard purges every possible key

**Found by** an independent test of an earlier fix, run by a model.

**Symptom.** An order of 20,000 ids that ran during a reshard from 1 to 128 shards was still running after two minutes.

**Cause.** The first fix of [R12](R12-order-fails-in-reshard.md) purged each target in all 128 children, because a request has keys and no ids.

**Fix.** The reshard reads each target in the frozen database. A document's id gives its one new key, and a purged target needs nothing. Those purges run first.

**Fix for absent ids.** Each still took one purge in each child, because a key does not imply the child. From feature level 6, the request has 16 bits of the routing hash of an absent id, which select its one new key.
Storing the covers during the freeze was rejected, because it would refuse all writes for about as long.

**Cost.** 21 bytes of the request for each absent id. An order from below level 6 still purges each child.

**Tests.** `ReshardedOrderTest.resumedOrderPurgesOneKeyOfEachTarget` and `TargetTest.absentIdHasOnlyItsNewKeyAfterASplit`.
