# A missed order refuses a later, unrelated write

**Found by** an independent test of [the fix for late writes](K7-resend-of-an-earlier-write.md) on real processes, run by a model. That fix caused it.

**Symptom.** A node was down during an order with `leaves_only`. Its first write to that database after the restart took over 250 ms, overlapped another selector order, and got 503. A repeat succeeds.

**Cause.** A restarted node knows no fence number until its first write is refused, so it cannot tell that the missed order preceded the write.

**Fix.** A refusal lists the copy's last 64 fence numbers with their ages. A number that is older than the write shows that its order preceded the write.

**What remains.** The refusal still occurs if the copy learned that number after the write's arrival, or if the write overlaps 64 later raises.

**Cost** (reasoned, not measured). Up to 768 bytes in each refusal, and 2 KB of memory for each copy.

**Test.** `OpenOrderBugTest.missedOrderDoesNotRefuseALaterUnrelatedWrite`, which has 70 later raises as an expected failure.
