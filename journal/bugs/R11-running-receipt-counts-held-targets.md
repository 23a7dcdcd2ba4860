# R11: a running receipt counts held targets as purged

**Found by** an independent test, run by a model.

**Symptom.** An order of 30,000 held ids reported a `purged_count` of 28,672 while it ran.

**Cause.** One number was both the position at which another node resumes the order and the count of purges.

**Fix.** The progress ends before the first page with a deferred target, so both meanings agree. Storing a growing `retained_count` was rejected, because nodes of 0.5.0 merge it by its minimum.

**Cost.** A resumed order repeats its purges from that page on, and the running count is a lower bound.

**Test.** `HeldReceiptTest.runningReceiptCountsNoRetainedTargetAsPurged`.
