# A missed order refuses a later, unrelated write

**Found by** an independent test of [the fix for late writes](K7-resend-of-an-earlier-write.md) on real processes, run by a model. That fix caused it.

**Symptom.** A node was down during an order with `leaves_only`. Its first write to that database after the restart took over 250 ms, overlapped another selector order, and got 503. A repeat succeeds.

**Cause.** A restarted node knows no fence number until its first write is refused, so it cannot tell that the missed order preceded the write.

**Open.** No fix was attempted. The node would have to learn each database's number before its first request.

**Test** (expected to fail). `OpenOrderBugTest.missedOrderDoesNotRefuseALaterUnrelatedWrite`.
