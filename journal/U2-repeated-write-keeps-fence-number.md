# A replicated write that was repeated after `saved` got 201, and was then purged

**Found by** a model's reading of the code, and shown in the simulator.

**Symptom.** A matching revision reached one copy before a selector order. It spread after `saved`, and the client repeated it: 201. The order's search then purged it.

**Cause.** The repeat found its revision stored and changed nothing, so the leaf kept its earlier fence number.

**Fix.** A repeat of a stored leaf gets 403 if the leaf matches an order that followed its number, as it would after the purge. Giving the leaf the new number was rejected:
the numbers also prove when its parent was superseded.

**What remains.** The leaf can still arrive between the coordinator's read and the admission: usually milliseconds, but longer if the forwarded edit is delayed. An order that leaves no suppression entry cannot be tested.

**Cost** (reasoned). One test against the entries for each repeat of a stored leaf, which replicators avoid through `_revs_diff`.

**Test.** `LateWriteTest.repeatedUnsavedMatchIsNotAcknowledgedAndThenPurged`.

`OpenOrderBugTest.orderWithoutAnEntryDoesNotPurgeAnAcknowledgedRepeat` and `orderDoesNotPurgeAnAcknowledgedRepeatWhoseLeafArrivedAfterItsCheck` are expected to fail.
