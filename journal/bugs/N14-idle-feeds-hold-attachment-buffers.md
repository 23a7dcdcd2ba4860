# N14: idle feeds held attachment buffers

**Found by** an independent test of the clients, run by a model.

**Symptom.** With a heap of 1 GB, 40 idle feeds with `attachments=true` made further feeds and bulk requests fail with 503.

**Cause.** Each feed reserved 2 MiB for downloads for its whole life. The fix of H29 only moved that reservation to another pool.

**Fix.** A feed reserves the buffers with each batch, and releases them before it waits.

**Cost** (reasoned, not measured). Such batches are 2 MiB larger, so fewer run at a time.

**Test.** `ResourceIsolationTest.waitingFeedsDoNotHoldTheirAttachmentBuffers`.
