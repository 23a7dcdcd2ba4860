# A push of two edits aborts a concurrent PouchDB pull

**Found by** an independent test of the fixes for document edits, run by a model.

**Symptom.** One device reads a revision. Another pushes two or more edits that keep its attachment. The first device's download with `?rev=` gets 404, and its pull fails until it is retried.

**Cause.** `AttachmentService.verifyPositions` compared the bytes only with the direct parent, which was never stored.

**Fix.** It compares them with the leaf that the push replaces. That proves nothing about the skipped revisions, so the attachment stores the verified generations as up to 8 more ranges,
and the skipped ones still get 404. Lowering the one verified position was rejected, because it could serve wrong bytes for them.

**Cost** (reasoned). About 3 bytes in the attachment for each such push, up to 8 of them.

**Test.** `InheritedAttachmentTest.supersededRevisionServesItsBytesAfterAPushOfTwoEdits`.
