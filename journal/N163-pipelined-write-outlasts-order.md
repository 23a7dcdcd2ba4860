# A pipelined write outlasted a selector order

**Found by** an independent test of [the fix for late writes](K7-resend-of-an-earlier-write.md) on real processes, run by a model.

**Symptom.** A matching `PUT` waited behind a long poll on its connection. After `erased` it got 201.

**Cause.** Its arrival time was taken when the previous response had ended.

**Fix.** The connection takes the time when it decodes the request. If `TCP_INFO` says that the last data arrived at least 50 ms earlier, it takes that time instead.
This covers every reason for which a node leaves a socket unread: a queued request, a blocked loop, or a paused process.

**What remains.** The kernel reports one time for each connection. If more bytes arrive after the order and before the node reads the headers, the write counts from those bytes.

**Cost** (reasoned, not measured). One `getsockopt` for each request other than a GET.

**Test.** `StalledUploadTest.pipelinedWriteThatPrecedesASelectorOrderCreatesNoMatch`,
and `unreadPipelinedWriteThatPrecedesASelectorOrderCreatesNoMatch`, which has the remainder as an expected failure.

**Examined, and not built.** Dating a request from the time at which reading stopped would also backdate one that the client sends much later on that connection, and refuse it.
