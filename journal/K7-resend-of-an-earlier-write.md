# A live coordinator resent a matching write from before an order

**Found by** reading [the design of fence numbers](order-fences.md), and shown in the simulator.

**Symptom.** A write stalled for seconds. A selector order that matched it was saved meanwhile. The copy refused the old fence number, the coordinator resent the write with the new one, and the match stayed.

**Cause.** A coordinator learns numbers only from refusals, so it could not tell such a write from its first write after the order.

**Fix.** The refusal says for how long the copy has known the number. If the write is older than that, and older than 250 ms, it is tested against the entries of the orders that it missed, and a match gets 503.
The client's repeat is a new write. Without the 250 ms, the delay of the refusal itself could fail a write that starts right after `saved`.

**What remains.** A write that completes its resend within 250 ms counts as concurrent with the order, and is acknowledged. An order that leaves no suppression entry cannot be tested.

**Cost** (reasoned). One clock reading for each edit, and one test against the entries for a write that stalls across an order.

**Test.** `LateWriteTest.liveCoordinatorDoesNotResendAMatchFromBeforeTheOrder`.

`OpenOrderBugTest.stalledMatchDoesNotOutlastAnOrderWithoutAnEntry` and `matchThatIsResentWithin250MillisecondsDoesNotOutlastTheOrder` are expected to fail.
