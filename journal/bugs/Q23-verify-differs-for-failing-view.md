# Q23: `verify` reports differences for a failing view

**Found by** an independent test, run by a model.

**Symptom.** A healthy cluster with a view that does not compile got exit status 3.

**Cause.** Whether a document gets a failure term, a skipped term or rows depends on the order of the calls.

**Fix.** The audit lets a placeholder term match any analysis of a live document. The analyzer counts failing documents instead of failed calls, so one document no longer forces a rebuild. A partition's query ignores the failures of other partitions unless they made the index skip its own documents, and no reason has a document's size.

**Test.** `ViewIndexTest.auditFindsNoDifferenceInAFailedOrSkippedDocument` and `repeatedFailuresOfOneDocumentCauseNoRebuild`; `ViewRoutesTest.aFailureInAnotherPartitionOfTheShardFailsNoQuery`.

**Cost.** None.
