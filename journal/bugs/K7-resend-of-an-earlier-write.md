# A live coordinator resent a matching write from before an order

**Found by** reading [the design of fence numbers](../order-fences.md), and shown in the simulator.

**Symptom.** A write stalled. A selector order that matched it was saved meanwhile. The copy refused the old fence number, the coordinator resent the write with the new one, and the match stayed.

**Cause.** A coordinator learns numbers only from refusals, so it could not tell such a write from its first write after the order.

**First fix, incomplete.** The refusal says for how long the copy has known the number. A write older than that, and than 250 ms, was tested against the suppression entries.
That missed faster resends, and every order with `leaves_only`. It could also refuse a write that followed the order it matched, if another order overlapped it.

**Fix.** Before an order raises its fence, it sends its selector to every node, which keeps it in memory. A refused write is tested against the selectors that its node received after the write had arrived, and a match gets 503.
For a node that does not answer within a second, the order raises a durable counter and waits 250 ms. A stalled write that finds this counter above its own number is tested against the entries.
If the missed order has no entry, it gets 503 whatever its content. A selector that has left memory, after an hour or beyond 4 MiB, counts as missed. A selector that reads `_conflicts` counts as a match.

**Cost** (reasoned, not measured). One message to each node for each selector order. With a node down, the order takes 250 ms longer and adds a registry entry for that node.
That case relies on the rates of two monotonic clocks, not on their values. The heap holds a selector for up to an hour after `erased`.

**Tests.** `LateWriteTest.liveCoordinatorDoesNotResendAMatchFromBeforeTheOrder`, and `OpenOrderBugTest`.
