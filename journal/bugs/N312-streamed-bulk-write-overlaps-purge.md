# N312: a streamed `_bulk_docs` that overlapped a purge created the document

**Found by** an independent test of [the fix for P83](P83-json-write-overlaps-purge.md) on real processes, run by a model.

**Symptom.** A body that was chunked, compressed or above 4 MiB stalled across an order by ids. After `erased`, the id was created and served.

**Cause.** Only the end of a buffered body marked a request as slow.

**Fix.** The handler marks the request when it has spooled the body.

**Cost** (reasoned, not measured). One round trip for each purged id that such a request creates.

**Test.** `StalledUploadTest.streamedBulkWriteThatOverlapsAPurgeCreatesNoDocument`.
