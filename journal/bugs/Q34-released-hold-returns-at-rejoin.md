# Q34: a released hold returns at the rejoin, if 0.5.0 ran the forced promotion

**Found by** an independent test of an earlier fix, run by a model.

**Symptom.** The rejoin places a hold again that the new primary has released, without a message.

**Cause.** Such a promotion has no digests of the holds that were sent (`Promotion.createUnknown`), so every hold counts as unsent.

**Open, without a test.** Release the hold again after the rejoin.
