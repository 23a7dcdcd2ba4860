# S2: a deleted user could log in again

**Found by** an independent test of access control, run by a model.

**Symptom.** An update of a user reached one copy. The other two saved the deletion. When the copy returned, the password and the cookie were valid again.

**Cause.** A live leaf beside a tombstone looked like a resolved conflict.

**Fix.** `UserDeletions` marks the tombstone of the last live leaf, and the user has no account while that is a leaf. A re-creation first deletes the other leaves, and extends the tombstone last. Marking the tombstones of conflict resolution instead was rejected: it would lock out every stored user with a resolved conflict. Tombstones from before this fix, and replicated ones from CouchDB, have no mark.

**Cost** (reasoned, not measured). One more quorum read for each write of a user, and the member `account_deleted` in the tombstone.

**Test.** `AuthenticatorTest.unsavedEditDoesNotReviveADeletedUser`.

**Remains.** Tombstones without the mark: `AuthenticatorTest.expectedFailureUnsavedEditDoesNotReviveAUserWithAnUnmarkedTombstone`.
