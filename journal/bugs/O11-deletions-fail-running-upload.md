# O11: deletions of other documents fail a running upload

**Found by** an independent test of combined operations, run by a model.

**Symptom.** An upload got 503 in a healthy cluster after 1,100 other documents with attachments were deleted.

**Cause.** Above 1,024 owners with unused chunks, a copy erased those of the oldest, which was the upload.

**Fix.** It first erases the chunks of owners that have received none since their last change.

**Cost.** One set entry for each running upload.

**Test.** `RunningUploadTest`.
