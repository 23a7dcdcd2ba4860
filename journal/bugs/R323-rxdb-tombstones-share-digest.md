# R323: an unsent RxDB tombstone keeps an erased body

**Found by** a reading of the code by a model.

**Symptom.** A device created and deleted a document offline, under the id of a synced tombstone. An order matched the new body. The check was confirmed, and the tombstone kept that body until the next push.

**Cause.** All tombstones have one digest, so the check took the local one for the server's current leaf, and did not send its body.

**Fix.** The record of a tombstone also has the digest of its members. A check sends any other body to `_purge_diff`, and a resend after a restore omits it.

**Test.** `conformance/rxdb-purges.test.js`.

**Cost.** One more digest for each tombstone.
