# A pipelined write outlasted a selector order

**Found by** an independent test of [the fix for late writes](K7-resend-of-an-earlier-write.md) on real processes, run by a model.

**Symptom.** A matching `PUT` waited behind a long poll on its connection. After `erased` it got 201.

**Cause.** Its arrival time was taken when the previous response had ended.

**First fix, incomplete.** The connection took the time of the last packet from `TCP_INFO`. The kernel reports one time for each connection,
so a write that was left unread counted from any bytes that followed the order.

**Fix.** `ArrivalTracker` dates unread bytes from the time at which reading stopped. When reading resumes, `FIONREAD` tells how many bytes that applies to, so a later request on
that connection is not backdated. A timer on each loop detects a stall of 300 to 500 ms or more, and the reads that follow it count from before the stall.

**What remains.** A shorter stall of a loop counts like a delay in the network, if the connection receives more bytes during it.

**Cost** (reasoned, not measured). One `getsockopt` for each request other than a GET, one `ioctl` whenever reading resumes, and ten timer events a second on each loop.
A matching write that follows the order gets 503 too if it is pipelined behind a request from before the order, or if it is read within 100 ms after such a stall.

**Test.** `StalledUploadTest.pipelinedWriteThatPrecedesASelectorOrderCreatesNoMatch` and `unreadPipelinedWriteThatPrecedesASelectorOrderCreatesNoMatch`, and `ArrivalTrackerTest`.
`ArrivalTrackerTest.expectedFailureWriteThatAShortStallLeftUnreadCountsFromItsHead` shows the late arrival time that remains.
