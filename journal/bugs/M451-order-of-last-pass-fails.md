# M451: a forced promotion fails an order that was saved before the printed time

**Found by** an independent test on real processes, run by a model.

**Symptom.** `saved_at` preceded the printed time, and the standby had the purges. The receipt became `failed` and asked for another submission. No document was lost or returned.

**Cause.** A pass advances the printed time, but the orders that it has sent count as received only after the next pass, because their purges may be in shards that it had already read.

**Fix.** A pass that finds saved orders advances the time only to the start of the previous pass, whose orders it has recorded as received (`Checkpoint.finishPass`). While orders are being saved, the reported lag is thus one pass longer.
Comparing `saved_at` with the start of the pass was rejected, because it relies on two clocks. A standby of 0.6.0 does not store the previous start, so its time advances only in passes without a saved order.

**Test.** `StandbyTest.forcedPromotionKeepsAnOrderThatPrecedesThePrintedTime`. It replaces an expected failure that waited for the time to pass the order while the messages that record it were dropped. The new test asserts that this does not happen.
