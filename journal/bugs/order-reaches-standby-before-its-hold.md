# A forced promotion purged a document that an order had retained

**Found by** `RandomHandoverTest`.

**Symptom.** A hold and then an order were saved during one pass of the stream. After a forced promotion, the new primary had the order but not the hold, and purged the held document.
If that order failed instead, its deferred targets refused writes with 503 for ever.

**Cause.** A pass sent the settings only at its start. A failed order never processed the deferred targets of its rule.

**Fix.** `StreamPass` sends changed holds before any further state or rule. `OrderJob.failIfRunning` purges or retains the deferred targets.

**Test.** `StandbyLinkTest.orderOfAnInterruptedPassKeepsItsHoldAndPurgesAfterItsRelease`

**Cost.** One more message for each change of the holds during a pass.
