# Closing a database before it loses its name

**Problem.** Holders of a shard renew their lease from each other, so the far side of a split serves a database until a majority of each shard has the command that ends it.
Only the submitter of that command waited for this. After its 503 the database was gone from the metadata, with the placement that says whom to wait for, and a successor served at once
([D2, D3, X4](bugs/D2-D3-X4-successor-served-beside-its-predecessor.md)).

| Option | Result |
|---|---|
| Keep the successor read-only until the rename is confirmed | Rejected by reasoning. Without the former placement, the confirmation needs every member. Settings, holds, logouts and deletions would each need a check, and the job itself edits order records in that state |
| Record unconfirmed revocations, with their placement, in the metadata | Rejected: a new kind of state that every command and each request must consult, and that something must clear |
| Close the database with one command, and drop it with another that commits only after that revocation | Chosen |

A closed database is one in the state `Deleting`, a standby, or the target of a restore in a `PUBLISHING` phase. `RaftMetadataService` waits before it proposes any command that drops one,
so no caller can omit the wait, and a repetition waits again. `Revocations.findTarget` has no default case, so a new command must say what it revokes.

A reshard promises reads throughout, so a request for a closed database waits up to 5 s for its successor instead of failing. If the revocation stays unconfirmed for a minute, the restore fails and the former database serves again.

`erase_registry=true` now passes through `Deleting`. If it gets 503 and is not repeated, the cluster finishes a plain deletion, which keeps the purges.

**Same cause, without a drop.** A request that found its change in the node's cache skipped the command, and with it the wait: see [X2 and X3](bugs/X2-X3-design-edit-acknowledged-from-cache.md) and [X1](bugs/X1-X5-X6-cookie-outlasted-its-logout.md).
The limits and the list of repositories had no revocation at all, and now have one.
