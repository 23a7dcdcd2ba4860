# N313: a refused upload stored its chunks after an order by ids

**Found by** an independent test of [the fix for P83](P83-json-write-overlaps-purge.md) on real processes, run by a model.

**Symptom.** An id was erased during the JSON part of a multipart upload. The upload got 503, but wrote its attachment to three disks after `erased`.

**Cause.** The chunks carried the covers of a read that followed the purge, so the copies accepted them. The initial covers were compared only after the body.

**Fix.** Both kinds of streamed upload also compare them before the first chunk.

**Cost.** None.

**Test.** `StalledUploadTest.purgeDuringTheJsonPartLeavesNoChunk`.
