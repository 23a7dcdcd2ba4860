# A failed purge of an unknown revision made a live leaf refuse replicated edits

**Found by** an independent test of the fixes for document edits, run by a model. No release had the defect.

**Symptom.** The first phase reached one copy, and the others then saved that revision. It was served, but its replicated children got 403.

**Cause.** [That first phase removes no leaf](L15-purge-of-unknown-revision.md), but still counted as a purge by name.

**Fix.** Only a cover that removes the revision refuses its children. The fix has no cost.

**Test.** `EditRulesTest.acceptsAReplicatedChildOfALeafWhosePurgeWasAbandoned`.
