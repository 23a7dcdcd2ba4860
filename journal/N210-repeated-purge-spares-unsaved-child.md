# N210: a repeated purge leaves an unsaved child

**Found by** an independent check of the promises, run by a model. It is a regression of the fix for N191.

**Symptom.** A client purges a non-leaf, its saved child, and the non-leaf again, while a conflict remains. An unsaved child on a cut-off copy then becomes the winner.

**Cause.** `PurgeRules.isPurgeFinished` treats the first purge as final, so the repetition adds no subtree cover.

**Fix.** Open, with no attempt yet. That rule could be limited to covers that a restore took from another database. The fix of N191 stays, because that bug lost saved data without any fault.

**Test.** `RandomPurgeHistoryTest.expectedFailureRepeatedPurgeRemovesAnUnsavedChild`.
