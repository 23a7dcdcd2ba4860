# D189: The release of an order that had lost its record enforced an undecided rule

**Found by** a reading of the code by a model. It was never released.

**Symptom.** An accepted loss removed the record of a selector order before its decision. Its release left a released rule, under which a restore omits the matches, although no order had counted or purged them.

**Cause.** The [repair](C7-orders-after-an-accepted-loss.md) enforced every rule that was not cancelled.

**Fix.** A blocked order continues if its request exists. Otherwise its rule is cancelled, unless a cover names the order and so proves its decision.

**Cost.** That release reads the whole registry.

**Test.** `OrderProtocolTest.releaseCancelsAnUndecidedOrderThatLostItsRecord`
