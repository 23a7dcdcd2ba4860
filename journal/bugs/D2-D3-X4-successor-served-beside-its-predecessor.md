# D2, D3, X4: After a split, a database was served beside its successor

**Found by** an independent test, run by a model.

**Symptom.** A split at the end of `restore --replace` or `reshard` left the other side serving purged documents (D2) and deleted users (X4) without a time limit.
After `DELETE ?erase_registry=true` (503, then 404) and a `PUT`, the other side acknowledged writes and purges of the former database (D3).

**Cause.** One command dropped the database and freed or reassigned its name. Its submitter waited for the revocation only after the commit, and a 503 left no record of that wait.

**Fix.** See [closing a database](../closing-a-database.md). Logins now take the lease of `_users` too.

**Cost.** At the switch, requests wait for three metadata commands. While a node is down, a deletion takes about 2 s longer (reasoned, not measured).
D2 and X4 need feature level 6.

**Test.** `CommandSplitTest`, `SuccessorTest.predecessorIsClosedBeforeItLosesItsName`, `SessionEndTest.loginWaitsWhileARestoreHasClosedUsers`.
