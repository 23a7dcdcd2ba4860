# N51: some attachment requests got 503 instead of waiting

**Found by** an independent test of the HTTP layer, run by a model.

**Symptom.** Of 100 concurrent requests with 2 MiB attachments, 38 with `attachments=true`, 60 with `open_revs` and 70 multipart uploads with 200 kB of JSON got 503.

**Cause.** They reserved their buffers without a wait.

**Fix.** A read of one document waits for its download buffers. Meanwhile its rendered JSON is reserved in the result pool.
A multipart upload whose JSON exceeds 64 KiB, `_bulk_get` and queries already hold request memory, so a wait in that pool could deadlock. They wait in a later pool,
`TRANSFER`, and release their batch meanwhile. A client that stalls for 15 s while others wait for that pool is closed.

**Cost.** A waiting read of a large document holds result memory. Reasoned, not measured.

**Test.** `AttachmentRoutesTest.documentWithAttachmentsWaitsForItsBuffers`, `bulkGetWithAttachmentsWaitsForItsBuffers` and `multipartUploadWithLargeJsonWaitsForMemory`.
