# X2, X3: A design document got 201 while its validation was not in effect

**Found by** an independent test, run by a model.

**Symptom.** X2: during a split, the repetition of a write that had got 503 got 201, and the other side kept accepting invalid writes.
X3: without a fault, a validation that went from A to B to A was absent for up to 0.25 s after the last 201.

**Cause.** `IndexSynchronizer` acknowledged an edit at once if its cached metadata had equal definitions. That cache proves neither that other nodes
have them, nor that no command for an earlier revision is still on its way.

**Fix.** Such an edit submits a command that only raises the version of the database's indexes. Earlier commands then fail with 409, and the
revocation covers all nodes. The edits of one node share these commands. Only a document that never had a definition, because it is in its first revision, needs none.
Queries and the auditor still use the cache. The command exists at feature level 5 too.

**Cost.** Each later write, deletion or purge of a design document needs a majority of the voters and of each shard, and one metadata commit, even if it changes no index.

**Test.** `DesignFenceTest`.
