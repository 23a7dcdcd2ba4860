# A missed order refuses a later, unrelated write

**Found by** an independent test of [the fix for late writes](K7-resend-of-an-earlier-write.md) on real processes, run by a model. That fix caused it.

**Symptom.** A node was down during an order with `leaves_only`. Its first write to that database after the restart took over 250 ms, overlapped another selector order, and got 503. A repeat succeeds.

**Cause.** A restarted node knows no fence number until its first write is refused, so it cannot tell that the missed order preceded the write.

**Fix.** A refusal lists the copy's last 64 fence numbers with their ages. A number that is older than the write shows that its order preceded the write.

That left two cases: the copy learned the number after the write's arrival, or the write overlapped 64 later raises. So before a stalled write is refused,
its coordinator asks all copies for the numbers that they knew at its arrival, and repeats the check with the highest. A copy retains the times of its last 4,096 raises.

**Limit.** The refusal is still needed if no reachable copy has run since before the write arrived.

**Cost** (reasoned, not measured). Up to 768 bytes in each refusal, 12 bytes of memory for each raise of a copy, and one round trip before a stalled write gets 503.

**Test.** `OpenOrderBugTest.missedOrderDoesNotRefuseALaterUnrelatedWrite` and `missedOrderDoesNotRefuseAWriteThatPrecedesTheCatchUpOfItsCopy`.
`expectedFailureMissedOrderDoesNotRefuseAWriteThatPrecedesTheStartOfEveryCopy` shows the limit.
