# C374: a document that fails the device's schema stops all RxDB checks

**Found by** an independent test, run by a model.

**Symptom.** With a validating storage, each check threw, and the device was never confirmed. A purged document whose winner was invalid stayed on the device.

**Cause.** A check stores the winners that RxDB's pull has skipped, and took status 422 for a failure of the storage.

**Fix.** It skips an invalid winner, and erases the purged document that this would have replaced.

**Test.** `conformance/rxdb-purges.test.js`: "RxDB purges and confirms its checks although documents of the server fail its schema".

**Cost.** Each check downloads the invalid winner again.
