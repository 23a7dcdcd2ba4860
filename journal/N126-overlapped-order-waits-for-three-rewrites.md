# N126: an overlapped selector order waits for three paced rewrites

**Found by** a failure of the scenario `faults`, run by a model.

**Symptom.** Two minutes after the last fault, one selector order was still `saved`. Over thirty others had become `erased` only one second earlier.

**Cause** (from the recorded receipts and the code). Since the fix of E8, an order that later ones overlap is audited twice, and each audit needs a log rewrite that starts after it.
Rewrites ran during a tenth of the time, about once a minute in that run, and the second audit of this order just missed one.

**Fix.** Rewrites run during a quarter of the time, so three periods take about as long as one did.

**Rejected.** Omitting the rewrite from the second audit would not cover a disk that returns between the two.

**Cost** (reasoned). Under a stream of orders, up to 2.5 times as many rewrites.

**Tests.** `PacedRewriteTest`, and the unchanged scenario.
