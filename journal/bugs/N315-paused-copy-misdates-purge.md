# N315: a paused copy admitted a creation that overlapped a purge

**Found by** an independent test of [the fix for P83](P83-json-write-overlaps-purge.md) on real processes, run by a model.

**Symptom.** A body stalled across an order by ids. One copy paused for a second as the body ended, and the write got 201.

**Cause.** The copy compared the request's age at sending with the purge's age at processing, and one confirmation suffices.

**Fix.** The copy returns the purge's age. The coordinator compares it on receipt, and tolerates 250 ms of delay.

**Cost** (reasoned). If every copy responds later than that, a slow creation that began just after its id's purge gets one 503.

**Test.** `OpenOrderBugTest.pausedCopyDoesNotDateAnOverlappingPurgeBeforeASlowCreation`.
