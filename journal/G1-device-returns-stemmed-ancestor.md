# G1: a device returned a stemmed ancestor of a purged revision

**Found by** an independent test on real processes, run by a model.

**Symptom.** A document reached generation 2,550, and a device pushed its generation 100, which became a conflict. After the purge of the long branch, another device pushed generation 205, which became the winner.

**Fix.** [The ancestry bound](ancestry-bound.md).

**Leaves from before 0.5.0** have no record of whether their fork was seen, and no migration can derive it. Two histories give the same bytes in format 4:
in one, the remaining leaf is a sibling of the purged branch, and in the other its ancestor (`earlierFormatsStoreTheSameStateForAConflictAndAReturnedAncestor`).

| Option | Result |
|---|---|
| Count every such leaf as unseen | Safe, but every device edit of a branch that outlived a longer one gets 403 from the upgrade on, also after a server edit. That is [N220](N220-old-purge-refuses-conflict.md) again |
| Compare the leaf's version with the stem version | Unsound: merges and later edits raise a leaf's version, and one push can add many generations |
| Use the samples of the long branch | They leave with that branch, and a document that had one leaf while it was stemmed has none |
| **An upgrade step** | Chosen |

`purgedb list-unverified-forks DATABASE` prints these leaves. The purge of one by name refuses every later branch from it. To keep its content, update it first, with a change
that the document never had: the same parent and body would give the revision id of the next ancestor.

**Tests.** `AncestryBoundTest.purgeOfAnUnverifiedLeafExcludesEveryOtherAncestor`. On three real nodes with data of 0.4.0, all 75 ancestors got 403 after the step,
whether the long branch was purged before or after the upgrade. A control document without the step returned to generation 60.
