# A waiting upload created a match after a selector order was `erased`

**Found by** an independent test of the fixes for uploads, run by a model.

**Symptom.** A multipart `PUT` of a new id started before a selector order that it matched, and waited for buffers or for the client's last bytes. After the receipt was `erased`, it got 201, and the document was served.

**Cause.** A write took its start time and fence number after its body had arrived. By the code, every other wait had the same effect: a slow JSON body, authentication, memory, the chunks of inline attachments, and the later rows of `_bulk_docs`.

**Fix.** Each write carries the time at which its request's headers arrived, and is sent with the fence number that its node knew then. After a refusal it is [tested against the later orders](K7-resend-of-an-earlier-write.md), and a match gets 503.
Failing every upload that overlaps a selector order was rejected, because it refuses unrelated documents.

**Cost** (reasoned, not measured). A few small allocations for each write. Each remaining row of a request that overlaps an order takes one more round trip.

**Tests.** `StalledUploadTest`, and `OpenOrderBugTest.writeThatWaitsForItsBodyIsRefusedOnlyIfItMayMatch`.
