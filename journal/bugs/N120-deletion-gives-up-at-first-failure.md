# N120: a deletion in a healthy cluster gets 202

**Found by** `DatabaseDeletionTest` on an overloaded machine, run by a model.

**Symptom.** One `DELETE /{db}` got 202 in under 2 s, once in four runs.

**Cause.** The request gave up at the first failure of any step. Which step failed is unknown, because the failure was not logged.

**Fix.** The request makes up to eight attempts, and logs each failure.

**Cost.** A deletion without a quorum gets its 202 about 4 s later.

**Test.** `DeletionRetryTest`.
