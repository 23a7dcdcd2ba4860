# Q12: a view includes a conflict without its body

**Found by** an independent test, run by a model.

**Symptom.** A value with the `_rev` of a losing leaf included only `_id` and `_rev`.

**Cause.** A fetch has only the winner's body.

**Fix.** `IncludedDocuments` reads such a document from a quorum, and applies the holds. No other reader of a fetch renders a losing leaf.

**Test.** `LinkedDocumentTest.aLinkToAConflictIncludesItsBody`.

**Cost.** One quorum read for each such row.
