# A delayed deletion deletes a new database

**Found by** a review of the code by a model, and then reproduced on real processes.

**Symptom.** A `DELETE /{db}` timed out between nodes. The client repeated it, created the name again and saved a document. The first request then deleted the new database.

**Cause.** `BeginDeletion` and `DeleteDatabase` carry only a name.

**Fix.** `RaftMetadataService.submit` wraps them in a `Conditional` with the database id that the node had cached at the call, and the state machine refuses another id with 503. A deletion with `erase_registry=true` drops only databases that existed when it arrived. The id from the linearizable read before the proposal would not do: that read can be the delayed message.

**Cost** (reasoned, not measured). A new command type in the Raft log. A node that has missed the creation of a database answers the first deletion with 503.

**Test.** `DelayedCommandTest.delayedDeletionKeepsNewDatabase`, with the read or the proposal held.
