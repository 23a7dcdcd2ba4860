# C71: an exception in a validation stops the uploads of an RxDB device

**Found by** an independent test of an earlier fix, run by a model.

**Symptom.** The helper repeated one write without end, and uploaded no later record.

**Cause.** `script_error` was not among the permanent errors of a row.

**Fix.** The helper reports the write as refused.

**Test.** `conformance/rxdb-purges.test.js`.
