# W24: a restart dropped an accepted `_compact`

**Found by** an independent test of storage faults, run by a model.

**Symptom.** `compact_running` became false, and the restarted node kept superseded content.

**Cause.** The request was only in memory until the indexes were rewritten. It also ended after a failed barrier or index rewrite.

**Fix.** Each worker syncs the request to its log before it answers, resumes it after a start, and repeats it every 5 s until all steps have succeeded.

**Cost.** `_compact` waits for one sync. `compact_running` stays true while a reachable copy has no quorum.

**Tests.** `CompactionRequestTest`.
