# M10: the release of a hold purges for a `failed` order that no list shows

**Found by** an independent test, run by a model.

**Symptom.** A held `leaves_only` order failed at a reshard or restore. `?state=saved,held` omitted it, and the release answered 200 before its target was purged.

**Cause.** The list and the release selected orders by their state, and `failed` hid the retained targets. A reshard also counted as a restore that may return matches.

**Fix.** The filter `held`, which the release uses too, includes every failed order that retains targets. A reshard [fails no order](R12-order-fails-in-reshard.md).
Reporting such an order as `held` was rejected: matches may remain.

**Tests.** `HeldReceiptTest.releaseOfAHoldWaitsForAFailedOrderThatTheListOfHeldOrdersHas` and `ReshardedOrderTest.reshardKeepsALeavesOnlyOrderHeld`.
