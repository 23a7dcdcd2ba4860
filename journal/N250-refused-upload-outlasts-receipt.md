# N250: the chunks of a refused, matching upload outlasted `erased`

**Found by** an independent test of operations on real processes, run by a model.

**Symptom.** A multipart upload of a match began before a selector order, and got 503 after `saved`. At `erased`, all three logs held its attachment.

**Cause.** The write was tested only after its chunks were stored, and the audit erases only the chunks that exist when it starts.

**Fix.** Before each chunk of a streamed upload, and before the chunks of a JSON write, the node tests the write against the selectors that it has received since. A node receives a selector before `saved`, so the earlier chunks precede the audit.

**What remains.** If the selector reads `_attachments`, the node missed it, or a chunk is in flight between the test and the audit, the write is still refused, but its chunks stay for 10 minutes.

**First version.** A second independent test showed that it omitted the `PUT` of a single attachment, and refused unrelated writes by testing a length that was still unknown.

**Cost** (reasoned, not measured). One more test of each overlapping selector for each upload. A match can get 503 up to a second earlier.

**Test.** `StalledUploadTest.refusedUploadLeavesNoChunk` and `refusedSingleAttachmentLeavesNoChunk`, and `OpenOrderBugTest.uploadIsNotTestedWithItsUnknownLength`. The remainder is an expected failure in `OpenOrderBugTest.refusedMatchLeavesNoChunkIfItsNodeMissedTheSelector`.
