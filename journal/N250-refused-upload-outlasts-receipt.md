# N250: the chunks of a refused, matching upload outlasted `erased`

**Found by** an independent test of operations on real processes, run by a model.

**Symptom.** A multipart upload of a match began before a selector order, and got 503 after `saved`. At `erased`, all three logs held its attachment.

**Cause.** The write was tested only after its chunks were stored, and the audit erases only the chunks that exist when it starts.

**Fix.** Before each chunk of a streamed upload, and before the chunks of a JSON write, the node tests the write against the selectors that it has received since. A node receives a selector before `saved`, so the earlier chunks precede the audit.

That test cannot tell if the selector reads `_attachments` or the node missed it. So if a write fails, and its node has received a selector since its arrival or an order refused it,
the node asks the copies to erase those of its chunks that no leaf uses, and then answers.

**What remains.** Such chunks are on disk while the upload runs and until the eraser's next pass, and the receipt does not wait for them. They stay for 10 minutes if a copy misses the request or stores a chunk after it,
if the node stops, or if it missed the selector and the write fails for another reason.

**Rejected.** Erasing the chunks of every failed upload. Chunks are addressed by content, so the late failure of an abandoned request would erase those of its running retry, which would get 503 without any order.

**First version.** A second independent test showed that it omitted the `PUT` of a single attachment, and refused unrelated writes by testing a length that was still unknown.

**Cost** (reasoned, not measured). One more test of each overlapping selector for each upload. A match can get 503 up to a second earlier.
One new message. A failed upload that overlapped a selector order answers up to a second later, and a concurrent upload of the same bytes to that document can get 503.

**Test.** `StalledUploadTest.refusedUploadLeavesNoChunk` and `refusedSingleAttachmentLeavesNoChunk`, `chunksOfAnUploadThatIsRefusedForItsDigestAreErased`, and `OpenOrderBugTest.uploadIsNotTestedWithItsUnknownLength`. The remainder is an expected failure in `OpenOrderBugTest.refusedMatchLeavesNoChunkIfItsNodeMissedTheSelector`.
