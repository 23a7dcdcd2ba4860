# W15: a sorted `_find` over long keys returns the wrong document

**Found by** an independent test of the queries, run by a model.

**Symptom.** With `limit` 1 and two keys that share 4,096 bytes, the answer had the wrong document instead of the documented 400.

**Cause.** The tie was detected only at the next match, which a full result never read.

**Fix.** After a last row whose key is truncated, the reader scans on until it has passed that key.

**Rejected.** Asking each shard for one more match is not enough, because a page also ends at its entry and byte limits.

**Cost.** Only such a query reads more. If earlier batches were already sent, the refusal breaks the stream.

**Test.** `FindRoutesTest.limitHidesNoMatchWithTheSameTruncatedKey`.
