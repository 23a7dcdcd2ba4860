# M29: an upload that gets 403 from a legal hold, or 400 for its digest, stays in the files

**Found by** an independent test on real processes, run by a model.

**Symptom.** The bytes of such an upload were in the log of every node until their chunks expired, 10 minutes later.

**Cause.** The chunks were stored before either check.

**Fix.** The holds are tested before the first chunk. An upload with `Content-MD5` waits in the coordinator's spool until its body is complete, as in a database with a selector order.

**Cost.** Such an upload is written to the spool and read again.

**Test.** `AttachmentErasureTest.onlyAnUploadWithTheRightDigestReachesTheFiles`.

## Refusals after the last chunk

A concurrent edit, a validation function or a closed connection still left the chunks for 10 minutes.

**Fix.** From feature level 6, each chunk names its write with a random claim id. After any failure the coordinator releases that claim, and a copy erases the unused chunks that no other write has claimed (`ChunkClaims`).
That is safe after an unknown outcome too: a copy stores a leaf only with its chunks, and then keeps them.

| Rejected | Reason |
|---|---|
| Spool every upload | A concurrent edit can still win after the chunks are stored |
| Erase the failed write's chunks without claims | It breaks a running retry ([N303](N303-failed-upload-erases-chunks-of-retry.md)) |

**Cost.** 8 bytes in each chunk request, and an entry in memory for each unused chunk. Claims are not durable and the release is sent once, so after a crash or a split the 10 minutes apply.

**Tests.** `UploadRuleTest.writeThatLosesToAConcurrentEditLeavesNoChunk` and `failedUploadLeavesTheChunksOfItsRetry`; `StalledUploadTest.abortedUploadLeavesNoChunk`.
