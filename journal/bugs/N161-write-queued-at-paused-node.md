# A write that waited at a paused node outlasted a selector order

**Found by** an independent test of [the fix for late writes](K7-resend-of-an-earlier-write.md) on real processes, run by a model.

**Symptom.** Clients sent matching writes to a paused node. An order was saved, the node resumed, and the matches were served after `erased`.

**Cause.** A write's arrival was the time at which the node read it.

**Fix.** A timer detects a pause of over a second. A write that is read within a second after it counts as having arrived at its start, for the orders that the node did not answer.
A request that the node reads later [counts from before its wait](N163-pipelined-write-outlasts-order.md).

**What remains.** See that file. A request that the network delays cannot be told from a new write.

**Cost** (reasoned, not measured). Four timer events a second. In that second, a new matching write gets 503 too, and after a missed order with `leaves_only`, any write does.

**Test.** `OpenOrderBugTest.matchThatAPausedNodeReadsAfterItsResumeIsRefused`, and `matchThatAPausedNodeReadsTwoSecondsAfterItsResumeIsRefused`.
The simulator has no sockets, so the latter supplies the arrival time. `ArrivalTrackerTest.writeThatAStalledLoopLeftUnreadCountsFromItsHead` shows on a real socket that a request gets that time.
