# N316: a creation that waits unread during a purge creates the document

**Found by** an independent test of [the fix for P83](P83-json-write-overlaps-purge.md) on real processes, run by a model.

**Symptom.** A creation waited at a paused node, or behind a pipelined long poll, during an order by ids. It then got 201.

**Cause.** The overlap counts from when the node starts the request, not from its arrival.

**Fix.** None was built. The overlap could count from the later of the arrival and the end of the connection's previous response. But after a stall the arrival is only a lower bound,
so that would also refuse a creation that a client sent after the response to its purge (reasoned).

**Since 0.5.0** [overlapping requests take effect in either order](../overlapping-requests.md), which has the argument that no fix exists. A standing order refuses the creation.

**Test.** `StalledUploadTest.pipelinedCreationThatOverlapsAPurgeFollowsIt`.
