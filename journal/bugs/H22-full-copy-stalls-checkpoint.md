# H22: a copy below its reserve stalled its purge checkpoint

**Found by** an independent test of storage faults, run by a model.

**Symptom.** Both healthy nodes kept a purged id beyond the deadline. With one of them down, the purge of a document that the full copy had missed got 503.

**Cause.** A round that could not store the changes of a page also discarded its purge cursor. A purge needs two equal copies, and the read repair that makes
them equal was refused as a write.

**Fix.** The purge cursor advances whenever the purges of a page are applied. Read repairs, with their attachments, use the reserve.

**Wrong guess.** The quorum test first passed without the fix, because the confirmation of a background scan delivered the documents. It now drops those
messages.

**Cost.** A full copy may store a document just before it purges it. Merging only the covers would avoid that, but the epoch of a purge needs a quorum read.

**Tests.** The two `copyThatMissedAWrite` tests of `DiskReserveTest`.
