# N303: a failed upload erases the chunks of its retry

**Found by** an independent test of the fix for N250, run by a model.

**Symptom.** An upload stalled across an unrelated selector order. Its connection closed during the retry, which got 503. Release 0.3.0 answers 201.

**Cause.** A failed write that overlapped any selector order erases its unused chunks, and the retry shares them.

**Fix.** The chunks are erased only if an order refused the write, if it matches an overlapping selector, or if such a selector reads `_attachments`.
In those cases a concurrent retry can still get 503, as [the manual](../../docs/reference/attachments.md) says.

**Cost** (reasoned, not measured). One more test of the overlapping selectors for a failed upload.

**Test.** `StalledUploadTest.retryOutlastsAnAttemptThatOverlappedAnUnrelatedOrder`.
`expectedFailureRetryOutlastsAnAttemptThatOverlappedAnOrderOnAttachments` shows the remaining 503.
