# A joined history let erased content return

**Found by** an independent test of the fixes for document edits, run by a model. No release had the defect.

**Symptom.** After two pushes had [joined](W5-replicated-history-is-cut.md) a new leaf to an old one, a matching branch of a revision from before a selector order got 201.

**Cause.** An unattached leaf has its fence number for all generations, and kept it for the ancestors that the join added.

**Fix.** Those ancestors take the number 0, which precedes every order. So a matching branch from one of them gets 403 even if it is legitimate.

**Test.** `EditRulesTest.joinedAncestorsDoNotTakeTheFenceNumberOfALaterLeaf`.
