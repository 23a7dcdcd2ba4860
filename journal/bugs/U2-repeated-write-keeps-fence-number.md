# A replicated write that was repeated after `saved` got 201, and was then purged

**Found by** a model's reading of the code, and shown in the simulator.

**Symptom.** A matching revision reached one copy before a selector order. It spread after `saved`, and the client repeated it: 201. The order's search then purged it.

**Cause.** The repeat found its revision stored and changed nothing, so the leaf kept its earlier fence number. Or it stored the revision on the other copies, between the search and its purge.

**Fix.**

- A repeat of a stored leaf gets 403 if the leaf matches an order that followed its number, as it would after the purge. For an order with `leaves_only`, the test uses the selector that the order retains for its search.
- The verdict tells the coordinator that the revision was already stored. If its own read had not seen it, the coordinator tests then, and a match gets 503.
- The search purges a leaf only once a quorum has it with the scanned fence number. From then on, every repeat finds it stored.

Giving the leaf the new number was rejected: the numbers also prove when its parent was superseded. The first fix had only the first rule, and only for suppression entries.

**Cost** (reasoned, not measured). At least two more reads for each repeat of a stored leaf, which replicators avoid through `_revs_diff`. After an order with `leaves_only`, the first repeat on each node lists the open orders.
An unsaved match is now always on two copies, and readable, before the search purges it. Anti-entropy usually was faster before, too.

**Tests.** `LateWriteTest.repeatedUnsavedMatchIsNotAcknowledgedAndThenPurged`, and the tests of repeats in `OpenOrderBugTest`.
