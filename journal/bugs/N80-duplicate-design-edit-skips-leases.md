# N80: a search used a replaced index after a duplicate edit

**Found by** an independent test of the fix for O12, run by a model. No release had the bug.

**Symptom.** Two replicators pushed the same revision of a design document. Right after the second 201, a member's partition search on a node with stalled metadata got the hits of the former index.

**Cause.** The search trusted the cached definition under the member's lease. Only the edit that commits the indexes waits for the leases to expire, and the duplicate does not.

**Fix and cost.** Those of [N76](N76-partition-search-uses-replaced-index.md): the search reads the design document, so it depends on no lease.

**Test.** `DesignEditTest.partitionSearchWithStaleMetadataUsesTheCurrentIndex`. It supplies stale metadata directly, and sends no duplicate edit.
