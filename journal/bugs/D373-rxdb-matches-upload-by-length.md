# D373: RxDB takes another client's attachment of the same length for its own

**Found by** an independent test, run by a model.

**Symptom.** After a failed upload, another client wrote that attachment with the same length. The device's content was overwritten without a conflict.

**Cause.** An upload without a response was recognized by the lengths of its attachments.

**Fix.** The helper computes the MD5 digest that the server will give the data. Browsers have no function for it, so `md5.js` implements it.

**Test.** `conformance/rxdb-purges.test.js`: "RxDB does not take another client's attachment of the same length for its failed upload".

**Cost.** About 20 ms of the device's CPU for each uploaded MB.
