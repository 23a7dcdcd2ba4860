# N250: the chunks of a refused, matching upload outlasted `erased`

**Found by** an independent test of operations on real processes, run by a model.

**Symptom.** A multipart upload of a match began before a selector order, and got 503 after `saved`. At `erased`, all three logs held its attachment.

**Cause.** The write was tested only after its chunks were stored, and the audit erases only the chunks that exist when it starts.

**Fix.** Before each chunk of a streamed upload, and before the chunks of a JSON write, the node tests the write against the selectors that it has received since. A node receives a selector before `saved`, so the earlier chunks precede the audit.

A node may have missed the selector, or be sending a chunk when it arrives. So each chunk also carries a fence number. A copy refuses a lower number than its own, and the node
repeats the chunk only if the write passes the check of a fenced write.

Those tests cannot tell if the selector reads `_attachments`. So if a write fails, and it [may match](N303-failed-upload-erases-chunks-of-retry.md) an overlapping order, the node asks the copies to erase those of its chunks that no leaf uses, and then answers.

**What remains.** With a selector that reads `_attachments`, such chunks are on disk while the upload runs and until the eraser's next pass, and the receipt does not wait for them. They stay for 10 minutes if a copy misses the request,
if the node stops, or if it missed the selector and the write fails for another reason.

**Rejected.** Erasing the chunks of every failed upload. Chunks are addressed by content, so the late failure of an abandoned request would erase those of its running retry, which would get 503 without any order.

**First version.** A second independent test showed that it omitted the `PUT` of a single attachment, and refused unrelated writes by testing a length that was still unknown.

**Cost** (reasoned, not measured). One more test of each overlapping selector for each upload. Up to four chunks of an attachment are sent twice if its node has yet to learn a fence number.
A failed upload that may match answers up to a second later, and a concurrent upload of the same bytes to that document can get 503.

**Test.** `StalledUploadTest.refusedUploadLeavesNoChunk`, `refusedSingleAttachmentLeavesNoChunk` and `chunksOfAnUploadThatIsRefusedForItsDigestAreErased`; `OpenOrderBugTest.uploadIsNotTestedWithItsUnknownLength` and `chunkOfAnEarlierWriteIsRefusedOnlyIfItMayMatch`.
The remainder is an expected failure in `refusedMatchLeavesNoChunkIfTheSelectorReadsAttachments`.
