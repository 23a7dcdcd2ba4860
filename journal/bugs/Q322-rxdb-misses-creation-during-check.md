# Q322: RxDB never gets a document that is created under a purged id during a check

**Found by** an independent test, run by a model.

**Symptom.** The device reported being in sync, and lacked the document until its next change.

**Cause.** RxDB takes an erased row for an unsent deletion, skips the pull, and advances its checkpoint. The check fetched skipped downloads only for existing documents, and an erasure deleted all downloads of the record.

**Fix.** An erasure discards only the downloads that preceded its read of the winner. After it has removed the erased rows, the check stores the winner of each missing document that has a download.

**Test.** `conformance/rxdb-purges.test.js`, and the step `createDuringCheck` of the device model.

**Cost.** Each check reads the local records once more.
