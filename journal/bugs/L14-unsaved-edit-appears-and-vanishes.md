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

**Queries** still list an unresolved leaf, like any other edit whose outcome is unknown, until the purge removes it. They promise to reflect saved writes and saved purges, and neither request is saved.
A copy could omit the row only by risking a saved write, and a refusal would stop all queries of the shard.
The expected failure is `TwoPhasePurgeTest.expectedFailureFeedListsNoLeafThatAnInterruptedSecondPhaseRemoves`.

**A fix for queries was reverted.** With it, a shard answered a query only if a document read returned each unresolved state that the query had visited. Counts and reductions still included the leaf.
An independent test, run by a model, showed the cost on real nodes. Only an edit stores the abandonment marker, so the saved leaf of an idle document stays unresolved indefinitely.
One old failed purge then stopped every feed, scan, view and search of its database whenever any node was down, and so all replication during each rolling restart.
`feedListsASavedLeafBesideAFailedPurgeWhileACopyIsUnreachable` failed with that fix on all 8 seeds.

Storing the marker in the background was rejected on paper. A read or a merge as its trigger misses a document that nobody reads, a restart, and the states that 0.5.0 left, whose upgrade is itself a rolling restart.
A legal hold refuses the marker, and a standby cannot store one. A complete fix needs a stored list of each copy's unresolved keys, a marker that holds permit, and a `safe-to-stop` that waits for it.

**Tests.** `TwoPhasePurgeTest.readReturnsNoLeafThatAnInterruptedSecondPhaseMayRemove` failed on all 8 seeds. `readReturnsALeafBesideAnInterruptedPurgeOnceEveryCopyHoldsIt` tests the other outcome.
`purgePromisesNoRemainingLeafWhileItsWatermarkMayStillArrive` had asserted the wrong read as its precondition, and now asserts it for the stored state.
