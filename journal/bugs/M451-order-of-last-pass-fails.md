# M451: a forced promotion fails an order that was saved before the printed time

**Found by** an independent test on real processes, run by a model.

**Symptom.** `saved_at` preceded the printed time, and the standby had the purges. The receipt became `failed` and asked for another submission. No document was lost or returned.

**Cause.** A pass advances the printed time, but the orders that it has sent count as received only after the next pass, because their purges may be in shards that it had already read.

**Open.** Comparing `saved_at` with the start of the pass would rely on two clocks. Holding the time back by one pass would change the lag that the standby reports, and was not tried.

**Test.** `StandbyTest.expectedFailureForcedPromotionKeepsAnOrderOfTheLastCompletePass`.
