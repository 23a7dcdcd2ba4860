# S2: a deleted user could log in again

**Found by** an independent test of access control, run by a model.

**Symptom.** An update of a user reached one copy. The other two saved the deletion. When the copy returned, the password and the cookie were valid again.

**Cause.** A live leaf beside a tombstone looked like a resolved conflict.

**Fix.** `UserDeletions` marks the tombstone of the last live leaf, and the user has no account while that is a leaf. A re-creation first deletes the other leaves, and extends the tombstone last. Marking the tombstones of conflict resolution instead was rejected: it would lock out every stored user with a resolved conflict. Tombstones from before this fix, and replicated ones from CouchDB, have no mark. They are final if a live leaf descends from their parent, because the resolution of a conflict never deletes an ancestor of the remaining leaf.

**Cost** (reasoned, not measured). One more quorum read for each write of a user, and the member `account_deleted` in the tombstone. Users are read with their full history. A stored user with a conflict between an edit and a deletion must be written again without `_rev`.

**Test.** `AuthenticatorTest.unsavedEditDoesNotReviveADeletedUser` and `editOfTheDeletedRevisionDoesNotReviveAUserWithAnUnmarkedTombstone`.

**Remains.** An unmarked tombstone, and a late edit that branches before the tombstone's parent. That tree, and the order in which its revisions arrive, equal those of a conflict that an administrator resolved, so no rule can refuse only one of them. `AuthenticatorTest.expectedFailureEditOfAnEarlierRevisionDoesNotReviveAUserWithAnUnmarkedTombstone` shows it.

## The cookie of a re-created user

A deleted user's unexpired cookie was valid again if the administrator created the user again with the same stored hash and salt, because the signature covered nothing else of the user.
It now covers the leaf's epoch, which a purge raises, and the member `account_generation`, which each re-creation sets and later edits inherit.
`AuthenticatorTest.cookieStaysVoidIfTheUserIsRecreatedWithItsHash` shows it.
At first a re-creation with `password` did not set it, and an independent test, run by a model, wrote the former hash afterwards: `cookieStaysVoidIfTheHashReturnsAfterATemporaryPassword`.

A re-creation that CouchDB replicates lacks the member, because a replicated body must not change. So before a replicated revision is stored over a deleted user, `UserWriter` ends every session that started earlier, in all buckets of the logouts:
`cookieStaysVoidIfAReplicationRecreatesTheUser`. That costs one quorum read for each replicated user, and 32 writes and a second for a re-creation. Like a cookie's expiry, it compares the clocks of two nodes.
If the source replicates only the re-creation, this cluster never stores the deletion, and sees an ordinary edit.
