# N240: a live PouchDB push never resends what a restore removed

**Found by** an independent test of the clients, run by a model.

**Symptom.** A device pushed a document after the backup, was idle during `restore --replace`, and pushed another. The first stayed absent, also after later syncs.

**Cause.** PouchDB ignores `instance_start_time`. The push kept its position in memory, and re-created the omitted checkpoint with it.

**Fix.** A restored database stores the checkpoint of a push's first session without `last_seq` and `version`. The next session compares all documents, and its checkpoint counts.
So the documents return when the device next restarts its push, not at once. See also [N241](N241-second-push-session-skips-edits.md).

**Rejected**, on paper. Refusing the first write of each checkpoint would fail new one-shot replications. Refusing the sessions that the replaced database knew
would miss one that had written no checkpoint yet.

**Cost** (reasoned, not measured). Each device sends the revision ids of all its documents to a restored database once more.

**Test.** `LocalDocumentsTest.pushSessionsThatMayPrecedeARestoreLoseTheirPosition`.
