# Every tombstone of a user is final unless it names a survivor

**Problem (S2).** A tombstone from CouchDB or 0.3.0 is either a deletion or a resolved conflict, and both leave the same tree. The default admitted the login, so a late edit revived a deleted user.

**Decision.** Refuse by default, because a wrong 401 can be repaired. The deletion of a losing leaf records the winner in `surviving_rev`. A flag instead of a revision fails if two resolutions delete each other's leaf.
The name is renewed when a later resolution deletes that branch, and before an edit can stem it. Replicated edits renew nothing, so after `revs_limit` of them the user needs `purgedb users unlock`.

**Cookies.** If CouchDB replicates only a re-creation, this cluster never sees the deletion.

| Option | Result |
|---|---|
| End all earlier sessions at a replicated re-creation (0.4.0) | 32 writes, compares clocks, and misses that case |
| Sign the cookie for the leaf's revision | Safe, but a change of roles, or a user's edit of its own profile, would log it out, unlike in CouchDB |
| The same, but a local edit of a live leaf records its parent and the signed revision | Chosen. A body that is copied to a re-creation has another parent, so the record is void there |

**Cost.** Users with an old or replicated resolution get 401 until an administrator unlocks them, as in N333. A replicated edit from CouchDB ends the user's sessions.

**Test.** `AuthenticatorTest.editOfAnEarlierRevisionDoesNotReviveAUserWithAnUnmarkedTombstone` and `cookieStaysVoidIfOnlyTheRecreationIsReplicated`; `UpgradeTest.userWithAResolvedConflictLogsInOnceItIsUnlocked`.
