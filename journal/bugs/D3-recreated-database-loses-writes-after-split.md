# D3: A database that is erased and created again during a split loses acknowledged writes and purges

**Found by** an independent test, run by a model. It needs a fault.

**Cause and fix.** It shares both with other bugs: [After a split, a database was served beside its successor](D2-D3-X4-successor-served-beside-its-predecessor.md).

**Test.** `CommandSplitTest`, `SuccessorTest.predecessorIsClosedBeforeItLosesItsName`, `SessionEndTest.loginWaitsWhileARestoreHasClosedUsers`.
