# M70: the first push after the upgrade of the RxDB helper withholds a valid edit

**Found by** an independent test of an earlier fix, run by a model.

**Symptom.** An offline edit of an id with an earlier purge was reported as possibly purged, and not uploaded. No release had this bug.

**Cause.** The push decided without the base that it had just read.

**Fix.** The push accepts that base before it decides.

**Test.** `conformance/rxdb-purges.test.js`.
