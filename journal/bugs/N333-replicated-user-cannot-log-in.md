# N333: a user that CouchDB re-created could not log in

**Found by** an independent test of the clients on real processes, run by a model. It is a side effect of the fix of [S2](S2-deleted-user-returns.md).

**Symptom.** A user with two tombstones was created again in CouchDB and replicated. It was live without conflicts, and got 401.

**Cause.** The re-creation extends one tombstone, and the other stayed final.

**Fix.** After a replicated descendant of the stored, winning tombstone, `UserDeletions` extends the other final tombstones.

**What remains.** If the extended tombstone never reached this cluster, as in a migration, the tree equals that of two edits that overlapped a deletion, so the login is refused. A failure between the two writes has the same result.
A write of the user without `_rev` repairs both.

**Cost** (reasoned). One read, and one write for each final tombstone, after such a re-creation.

**Tests.** `AuthenticatorTest.onlyAReplicatedChildOfTheWinningTombstoneRecreatesAUser` and `expectedFailureMigratedUserLogsInAfterTwoConcurrentDeletions`.
