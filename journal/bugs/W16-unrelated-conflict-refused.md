# An unrelated replicated conflict got 403 on an id that was never wholly purged

**Found by** an independent test of client histories, run by a model.

**Symptom.** A purge of the only leaf reached one copy, and the others saved an update. From then on, a device's own root under that id got `forbidden`.

**Cause.** The first phase raises the root epoch for good, and every root epoch above 0 counted as a whole purge.

**Fix.** An unattached history is accepted while a leaf of epoch 0 remains. That is safe only because [the purge is abandoned first](L14-failed-purge-removes-later-write.md), and it adds no cost to that fix.

**Test.** `TwoPhasePurgeTest.documentNeedsOnlyTwoCopiesOnceItsPurgeIsAbandoned`.
