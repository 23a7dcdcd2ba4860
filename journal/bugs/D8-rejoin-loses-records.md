# D8 to D18, J10: A rejoin lost saved records, and undid erasures

**Found by** an independent test, run by a model.

**Symptom.** After a cut link and a forced promotion, the rejoin did the following, and listed nothing.

| Id | Effect | Test in `HandoverTest` |
|---|---|---|
| D8 | Purged a record that was corrected before an unsent order | `unsentOrderSparesADocumentThatWasCorrectedBeforeIt`, `correctionOfATargetOfTheNewPrimaryWaitsForTheOperator` |
| D9, D12 | Erased records that either cluster saved after the release of an unsent order | `releasedOrderSparesTheLaterWritesOfBothClusters` |
| D10, D16 | Dropped leaves under a legal hold of both clusters | `holdOfBothClustersRetainsEveryUnsentLeaf` |
| D11 | Dropped the sibling of a purged conflict | `siblingOfAPurgedConflictIsStored` |
| D13 | Served a match that preceded a released order of the new primary | `matchOfAReleasedOrderOfTheNewPrimaryWaitsForTheOperator` |
| D14 | Reverted later writes of `_local` documents | `localDocumentKeepsItsLastWrite` |
| D15 | Repeated an old order whose rule the standby had | `ruleThatTheStandbyHasIsNotRepeated` |
| D17 | Returned a stemmed edit of a purged revision | `stemmedEditOfAPurgedRevisionWaitsForTheOperator` |
| D18 | Changed a document under a hold of the new primary | `documentUnderAHoldOfTheNewPrimaryGainsNoLeaf` |
| J10 | Kept a stemmed ancestor as a conflict | `leafThatMayBeAStemmedAncestorWaitsForTheOperator` |

**Cause.** The handover ran selectors before it had sent the documents, stored some leaves by admission and others without it, and ignored every refusal.

**Fix.** [One merge](../rejoin-merge.md) decides each leaf from both states, rules and holds, and lists what it cannot decide.

**Test.** Those above, and `RandomHandoverTest` on two random histories with faults.

**Cost.** A rejoin needs 0.6.0 in both clusters, and feature level 6 in the new primary. More documents may wait for the operator.
