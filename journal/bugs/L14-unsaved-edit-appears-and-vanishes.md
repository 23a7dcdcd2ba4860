# L14: after an interrupted purge, an unsaved edit appeared and vanished again

**Found by** a reading of [the two-phase design](../two-phase-purge.md) by a model, and shown in the simulator.

**Symptom.** An edit reached only copy C. A purge of its parent saved the first phase on A and B, stored the second only on A, and got 503. Reads then returned 404 from A and B,
the edit from B and C, and 404 again once A returned. No order of the two failed requests explains that sequence.

**Cause.** The leaf is [unresolved](L14-failed-purge-removes-later-write.md): B and C cannot tell whether it was saved, or whether A has a second phase that removes it. Edits waited for that answer, but reads did not.

**Fix.** A client's read of a document or an attachment returns an unresolved leaf only if every copy holds that state (`ResolvedRead`), because no copy then has or accepts the second phase. Otherwise it gets 503.
The reads of erasure orders, of purges, of `_revs_diff` and of `_purge_diff` are unchanged, so none of them waits for a stopped node.

| Rejected on paper | Why |
|---|---|
| The read saves the abandonment marker, as an edit does | A legal hold refuses that proposal, so a held document would never be readable |
| The read that answers 404 completes the second phase | A first phase from another cluster can precede a saved leaf that a rejoin delivers later. A read would then remove it |
| A third commit, so that B and C can revoke the second phase | It needs ballots in every purge, and the first phase could hide nothing until then |

**Cost** (reasoned). While a copy is unreachable, a saved leaf gets 503 too if a failed purge of its parent has spread, and no edit has followed. The next edit with all copies reachable ends that. With all copies, such a read takes two more round trips.

**Queries** listed such a leaf for longer. Two copies cannot omit it, because they hold the same state if it is a saved write. `DocumentLoader` now records each unresolved state that a query visits,
and `ShardResponder` answers only if a document read returns that state. A view loads the documents of its rows that have covers. So only a query that reaches the document gets 503, and only while its read does.
Backups, the standby, the scans of erasure orders and the server's own records are exempt.

**Cost for queries** (reasoned). One resolved read for each such document, and two hashes for each row of a view in a shard with purges. A full scan and the feed of that shard stop while the read does.

**Open.** Counts and reductions load no document, and include the leaf. Refusing them needs a list of a copy's unresolved keys, which takes a new flag in the stored format, and would fail `GET /{db}` for one document.
The expected failure is `TwoPhasePurgeTest.expectedFailureCountOmitsALeafThatAnInterruptedSecondPhaseRemoves`.

**Tests.** `TwoPhasePurgeTest.readReturnsNoLeafThatAnInterruptedSecondPhaseMayRemove` failed on all 8 seeds. `readReturnsALeafBesideAnInterruptedPurgeOnceEveryCopyHoldsIt` tests the other outcome. The two tests `queryLists…` do the same for queries.
`purgePromisesNoRemainingLeafWhileItsWatermarkMayStillArrive` had asserted the wrong read as its precondition, and now asserts it for the stored state.
