# N211: a copy that catches up keeps the attachment of a purged revision

**Found by** an independent check of the promises, run by a model. It showed once on real processes, and then in eight of eight simulated seeds.

**Symptom.** A copy misses an update that drops an inherited attachment, and the purge of the revision that added it. Its peers erase the bytes, but it does not.

**Cause** (read, not traced). Catch-up applies the purge first, while the stale leaf still uses the attachment. The later update adds no cover, so `Document.requiresErasureOf` is false.

**Fix.** Open, with no attempt yet.

**Test.** `AttachmentTest.expectedFailureCopyThatMissedAnUpdateAndAPurgeErasesTheDroppedAttachment`.
