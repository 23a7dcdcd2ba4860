# A push of two edits aborts a concurrent PouchDB pull

**Found by** an independent test of the fixes for document edits, run by a model.

**Symptom.** One device reads a revision. Another pushes two or more edits that keep its attachment. The first device's download with `?rev=` gets 404, and its pull fails until it is retried.

**Cause.** `AttachmentService.verifyPositions` compares the bytes only with the direct parent, which was never stored.

**Open.** Equal bytes in the replaced leaf prove its generation, but not the skipped ones, which may have had other bytes. The verified position names one contiguous range,
so lowering it could serve wrong bytes for them. A fix needs a set of verified generations in the stored format. It was not attempted.

**Test** (expected to fail). `InheritedAttachmentTest.supersededRevisionServesItsBytesAfterAPushOfTwoEdits`.
