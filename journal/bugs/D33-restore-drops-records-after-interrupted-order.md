# D33: A restore drops valid records after a reshard has interrupted an order

**Found by** an independent test, run by a model.

**Symptom.** That of [D32](D32-restore-spreads-released-selector.md), without a fault.

**Cause.** The reshard's freeze left the selector in only some shards.

**Fix.** That of D32. A reshard also completes such an order now (R12).

**Cost.** None.

**Tests.** Those of D32.
