# D25: after a refused write, RxDB dropped the next valid edit

**Found by** an independent test, run by a model.

**Symptom.** A validation or a legal hold refused an edit. The user's next edit was replaced by the server's old state, without a callback.

**Cause.** The helper hid the `forbidden` row, so RxDB recorded the refused state as the server's, and took the next push for a conflict.

**Fix.** RxDB's replication state gets only what the server has stored. A later revision of the server passes the refused edit to the conflict handler. A state that 0.5.0 recorded wrongly cannot be recognized, and still costs one conflict.

**Test.** `conformance/rxdb-purges.test.js`: "keeps and reports the write …, and uploads the next one".
