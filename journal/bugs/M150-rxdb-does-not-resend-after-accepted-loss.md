# M150: RxDB does not resend a document after `accept-loss`

**Found by** a reading of the code by a model.

**Symptom.** A lost document returned only with its next edit.

**Cause.** The helper compared its revisions only when `instance_start_time` changed, which `accept-loss` retains.

**Fix.** Every check compares them.

**Test.** `conformance/rxdb-purges.test.js`. It emulates the loss with a second database.

**Cost.** One `_revs_diff` for each 1,000 documents of a check.
