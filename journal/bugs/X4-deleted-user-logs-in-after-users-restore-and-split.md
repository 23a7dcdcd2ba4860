# X4: A deleted user logs in and reads after a split at the end of a restore of `_users`

**Found by** an independent test, run by a model. It needs a combination.

**Cause and fix.** It shares both with other bugs: [After a split, a database was served beside its successor](D2-D3-X4-successor-served-beside-its-predecessor.md).

**Test.** `CommandSplitTest`, `SuccessorTest.predecessorIsClosedBeforeItLosesItsName`, `SessionEndTest.loginWaitsWhileARestoreHasClosedUsers`.
