# C70: an edit under `block_reads` stops the uploads of an RxDB device

**Found by** an independent test of an earlier fix, run by a model.

**Symptom.** The device uploaded no other record until the release of the hold, and reported nothing. No release had this bug.

**Cause.** The helper treated a `forbidden` row of `_bulk_get` as an absent document, and repeated the write without `_rev`.

**Fix.** The helper reports the write as refused.

**Test.** `conformance/rxdb-purges.test.js`.
