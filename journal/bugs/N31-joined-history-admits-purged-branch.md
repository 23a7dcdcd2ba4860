# A joined history admitted a descendant of a purged leaf

**Found by** an independent test of the fixes for document edits, run by a model. No release had the defect.

**Symptom.** A purge spared a leaf with a short history, which a later push [extended](W5-replicated-history-is-cut.md) down to the purged revision. A branch from that part got 201, and vanished with the next purge.

**Cause.** Only a path that extended a history was tested against the subtree covers, not one that branched from it.

**Fix.** Every replicated leaf but the descendant of a stored leaf is tested with its whole history. That costs one more pass over it, on documents with exact covers.

**Test.** `EditRulesTest.joinedHistoryAdmitsNoOtherDescendantOfAPurgedLeaf`.
