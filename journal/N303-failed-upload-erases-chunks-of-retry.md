# N303: a failed upload erases the chunks of its retry

**Found by** an independent test of the fix for N250, run by a model.

**Symptom.** An upload stalled across an unrelated selector order. Its connection closed during the retry, which got 503. Release 0.3.0 answers 201.

**Cause.** A failed write that overlapped any selector order erases its unused chunks, and the retry shares them.

**Open, with no attempt yet.** The fix stays, because N250 kept erased bytes under a signed receipt. The erasure could be limited to writes that may match.

**Test.** `StalledUploadTest.expectedFailureRetryOutlastsAnAttemptThatOverlappedAnUnrelatedOrder`.
