# N342: a user with `_access` could not change its password

**Found by** an independent test of the fix of [N361](N361-migration-refuses-replication-members.md), run by a model. No release had the bug.

**Symptom.** A user who read its document and wrote it back got 403.

**Cause.** Only an administrator may set a member with a leading underscore, but the read returned it.

**Fix.** `OwnUserRoutes` treats such members like the password hash: a read omits them, and an update keeps them.

**Cost.** None.

**Test.** `AccessControlTest.userUpdateKeepsASpecialMemberThatTheAdminStored`.
