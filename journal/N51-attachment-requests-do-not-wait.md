# N51: some attachment requests got 503 instead of waiting

**Found by** an independent test of the HTTP layer, run by a model.

**Symptom.** Of 100 concurrent requests with 2 MiB attachments, 38 with `attachments=true`, 60 with `open_revs` and 70 multipart uploads with 200 kB of JSON got 503.

**Cause.** They reserved their buffers without a wait.

**Fix.** A read of one document waits for its download buffers. Meanwhile its rendered JSON is reserved in the result pool.

**Remains.** A multipart upload whose JSON exceeds 64 KiB, and `_bulk_get` or a query with attachments. They already hold memory, so a wait for more could deadlock. No fix was attempted.

**Cost.** A waiting read of a large document holds result memory. Reasoned, not measured.

**Test.** `AttachmentRoutesTest.documentWithAttachmentsWaitsForItsBuffers` and `expectedFailureMultipartUploadWithLargeJsonWaitsForMemory`.
