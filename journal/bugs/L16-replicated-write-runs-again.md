# A replicated write ran again after its 201

**Found by** an independent test of client histories, run by a model, with one paused node.

**Symptom.** A document was replicated in, updated beyond `_revs_limit` and deleted. When the paused node resumed, its first revision was live again.

**Cause.** The bypassed copy ran its request late. That counted as harmless, because the request names its revision; but a stemmed revision looks like a new root.

**Fix.** The request names a version of the document that lacked the revision, at first 0. If the stem version has passed it, and the history of a leaf or of a purged
revision may have lost the revision, the copy stores nothing and returns the current version. Only a coordinator that still waits resends, and only if no attempt has an unknown outcome.

Taking the version from the coordinator's earlier read was rejected on paper: if that state already holds the revision, stemming can drop it at a lower stem version.
A client that itself repeats a stemmed revision still creates a conflict, as in CouchDB.

**Cost** (reasoned). Nothing for a revision near the tips. A revision below the oldest known generation of a stemmed document takes one more round trip, or 503 if its copy fails meanwhile.

**Test.** `DelayedEditTest.lateReplicatedWriteDoesNotRestoreAStemmedRevision`.
