# N150: a queued design edit ran after a revocation or a purge

**Found by** an independent test of the fix for [N78](N78-concurrent-design-documents-exceed-limit.md), run by a model. No release had the bug.

**Symptom.** With one node down, a `PUT` of a design document got 201 up to 20 s after its user lost the right, or after an order for its id was saved. 40 design documents in one request took 78 s.

**Cause.** That fix ran the index changes of a database in sequence. An edit waited after its authorization, and before it read the covers.

**Fix.** The queue is removed. An edit reserves its indexes on its node, and starts at once.

**Cost** (reasoned, not measured). Each check visits the node's unfinished index changes.

**Tests.** `DesignEditTest.editDoesNotWaitForAnEarlierIndexChange` and `failedEditReleasesItsIndexReservation`.
