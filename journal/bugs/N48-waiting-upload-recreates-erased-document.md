# N48: a waiting upload creates a document after its erasure

**Found by** an independent test of the fix for N5, run by a model.

**Symptom.** An upload that was sent before an order got 201 after its `erased` receipt.

**Cause.** It read the covers for the first time after its wait for buffers.

**Fix.** It reads them before the wait, and compares them after the body.

**Cost.** One more quorum read for each upload.

**Test.** `AttachmentRoutesTest.purgeDuringTheWaitForBuffersFailsTheUpload`.
