# X14: `skip` of `_all_docs` counts blocked documents

**Found by** an independent test, run by a model.

**Symptom.** Pages repeated rows, and a member recovered a blocked id. `pending` of `_changes` counted blocked documents too.

**Cause.** `RangeReader` skipped ids of the index, and only a fetch omits blocked documents.

**Fix.** Under such a hold it fetches the skipped ids without their bodies, and `pending` is at most 1.

**Test.** `BatchBoundaryTest.skipCountsNoBlockedDocument` and `NoninterferenceTest.blockedDocumentsChangeNoResponse`. The latter also showed the average length in scores, which is now a constant under such a hold.

**Cost.** Under such a hold, `skip` reads each skipped document.
