# D31: after a restore, RxDB resent nothing and overwrote its saved edits

**Found by** an independent test, run by a model.

**Symptom.** The pull replaced the last instance of an edit with the backup's revision, and later documents never returned to the server.

**Cause.** RxDB applies any pulled revision to a document without an unsent edit, and its push checkpoint is local.

**Fix.** A pulled revision that does not descend from the recorded one is ignored if the server lacks that one without a purge, and the document is pushed again. After a change of `instance_start_time`, a check does the same for all documents.

Sending the revision with `new_edits=false` was rejected: modifiers change the body, and without its whole history the backup's revision would stay as a conflict that wins after a deletion.

**Test.** `conformance/rxdb-purges.test.js`: "resends what a restore has removed".

**Cost.** One `_bulk_get` for each pulled page with edited documents, and up to 100 ancestors in each record. If two devices hold different lost revisions, the conflict handler decides for the second. `accept-loss` does not change `instance_start_time`, so RxDB then resends a document only when it pulls or edits it.
