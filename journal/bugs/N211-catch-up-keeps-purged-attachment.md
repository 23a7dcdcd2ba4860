# N211: a copy that catches up keeps the attachment of a purged revision

**Found by** an independent check of the promises, run by a model. It showed once on real processes, and then in eight of eight simulated seeds.

**Symptom.** A copy misses an update that drops an inherited attachment, and the purge of the revision that added it. Its peers erase the bytes, but it does not.

**Cause.** Catch-up applies the purge first, while the stale leaf still uses the attachment. The later update adds no cover, so `Document.requiresErasureOf` is false.
Small attachments, which are stored in their revision, stayed too.

**Fix.** A merge that drops an attachment of a document with exact covers erases as a purge does (`Document.requiresErasureAfterMerge`).
An edit needs no such rule, because a copy applies it only to the state that its proposer had. Applying the rule to edits would also fail concurrent uploads without any fault.

**Cost** (reasoned, not measured). A copy cannot tell whether the merged update preceded the purge. Each such merge appends a purge record, so the purge feed can repeat the id,
and it erases that copy's chunks of a concurrent upload to the document.

**Tests.** `AttachmentTest.copyThatMissedAnUpdateAndAPurgeErasesTheDroppedChunks` and `copyThatMissedAnUpdateAndAPurgeErasesTheDroppedInlineBytes`.
