# Q30: After a forced promotion, a released order refused writes for ever

**Found by** an independent test, run by a model.

**Symptom.** The receipt said `"standing":false`, matches got 403, and another release changed nothing.

**Cause.** The stream sends a receipt before the rules of its order, and the promotion repaired only unfinished orders.

**Fix.** `PromotionPreparer` applies every release that a receipt records. A repeated release applies it again, which repairs a database that 0.5.0 promoted.

**Test.** `StandbyLinkTest.forcedPromotionAppliesAReleaseThatOnlyTheReceiptHas`

**Cost.** A forced promotion reads the receipts twice, and merges the released rules into their shards.
