# A purge by revision that got 503 removed a later saved write

**Found by** reading [the two-phase design](../two-phase-purge.md), and shown on real nodes by an independent test, run by a model.

**Symptom.** An edit reached only copy C, and the second phase of a purge of its parent only copy A. B and C then served the edit and saved an update of it, which vanished when A returned.
A repeated purge could likewise list the edit as `remaining`. The subtree cover of a partial purge had the same defect.

**Cause.** B has the first phase, and C a leaf. Either A and C saved the leaf, or A and B saved the first phase. B and C cannot tell which, and assumed the former.

**Fix.** Such a leaf is *unresolved* (`UnresolvedPurges`), and its document answers 503 to every edit but a purge of that leaf. A copy refuses a second phase that would remove one
of its leaves, and takes it only by anti-entropy. So once all three copies hold the leaf, none has or will get the second phase. The next edit checks that, and saves a marker, after which
two copies suffice again. A purge of a non-leaf [blocks nothing](N33-completed-purge-blocks-edits.md). A marker is an exact cover under another hash key, so it needs no new format.

| Rejected on paper | Why |
|---|---|
| Move the update to the next epoch | An unsaved one would outlive a repeated purge that answered `remaining: []` |
| Make the second phase a proposal | On a hot document it would never find an unchanged state |
| One marker on the leaf, for epochs too | Stemming loses it, and the document would need three copies again |

**A second failed purge** defeated the first version of this fix, in the simulator. Its first phase removed the leaf from one copy, which then accepted the delayed second phase.
So a second phase now lists the covers that it expects, and a copy with a later purge of another revision refuses it (`mayBeAbandoned`). So does a copy with a stemmed history and any later cover.
A refused purge repeats its first phase. Refusing only on a marker would not do: the marker is saved on two copies, and the third would accept.

**Cost** (reasoned). After a purge and an edit of one document overlap a fault, that document takes no write until all its copies are reachable. [Reads](L14-unsaved-edit-appears-and-vanishes.md) wait too.
The marker is one more purge record. A second phase carries about 20 more bytes for each cover and leaf.

**Tests.** `TwoPhasePurgeTest.noWriteIsSavedThatAnInterruptedSecondPhaseMayRemove`, `delayedSecondPhaseOfAnAbandonedPurgeRemovesNothing` and
`purgePromisesNoRemainingLeafWhileItsWatermarkMayStillArrive`. The simulator's checker no longer lets a second phase remove a write that got 201.

`savedUpdateSurvivesTwoFailedPurgesAndADelayedSecondPhase` and `purgeIsSavedAlthoughAnotherPurgePrecedesItsSecondPhase` test the second rule.
