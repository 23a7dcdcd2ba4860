# A pipelined write outlasted a selector order

**Found by** an independent test of [the fix for late writes](K7-resend-of-an-earlier-write.md) on real processes, run by a model.

**Symptom.** A matching `PUT` waited behind a long poll on its connection. After `erased` it got 201.

**Cause.** Its arrival time was taken when the previous response had ended.

**Fix.** The connection takes the time when it decodes the request.

**What remains.** A connection is not read while a request waits in its queue. A further request that the client sends meanwhile counts from the time at which it is read.

**Cost** (reasoned, not measured). About one more clock reading for each request.

**Test.** `StalledUploadTest.pipelinedWriteThatPrecedesASelectorOrderCreatesNoMatch`.
The remainder is an expected failure in `unreadPipelinedWriteThatPrecedesASelectorOrderCreatesNoMatch`.

**Examined, and not built.** Dating a request from the time at which reading stopped would also backdate one that the client sends much later on that connection, and refuse it.
