# D153: RxDB loses an edit that reverts an upload without a response

**Found by** an independent test, run by a model.

**Symptom.** The edits A, B, A ended as B everywhere. In a load on the fix, a device also stayed at an old revision if it reverted an edit before its push.

**Cause.** RxDB takes a document that equals its replication state for synced. That state was still A. It also skips the pull of an edited document, and relies on the push to fetch it.

**Fix.** An upload records the digest of the state before it. When RxDB reads that state for an equal document, the helper removes it first. A check stores the revisions that RxDB has skipped.

**Failed attempt.** Filtering the rows that RxDB had already read raced with the other direction's read, in 1 of 90 histories.

**Test.** `conformance/rxdb-purges.test.js`. The model has the step too.

**Cost.** The helper reads its records for each batch of RxDB.
