# The later documents of a `_bulk_docs` outlasted a selector order

**Found by** an independent test on real processes, run by a model.

**Symptom.** An order purged the first match of a running request of 100,000 documents. Its last match was stored after `saved`, and served under `erased`.

**Cause.** Each document took its fence number when its edit started.

**Fix.** That of [the waiting upload](N105-upload-outlasts-selector-order.md), at the same cost. The request gets 503.

**Test.** `OpenOrderBugTest.writeThatWaitsForItsBodyIsRefusedOnlyIfItMayMatch` and `StalledUploadTest` cover the shared code. The bulk request itself was repeated only with the finder's script, which passes.
