# G1: a device returned a stemmed ancestor of a purged revision

**Found by** an independent test on real processes, run by a model.

**Symptom.** A document reached generation 2,550, and a device pushed its generation 100, which became a conflict. After the purge of the long branch, another device pushed generation 205, which became the winner.

**Fix.** [The ancestry bound](../ancestry-bound.md).

**Leaves from before 0.5.0** have no record of whether their fork was seen, and no migration can derive it. Two histories give the same bytes in format 4:
in one, the remaining leaf is a sibling of the purged branch, and in the other its ancestor (`earlierFormatsStoreTheSameStateForAConflictAndAReturnedAncestor`).

| Option | Result |
|---|---|
| Compare the leaf's version with the stem version | Unsound: merges and later edits raise a leaf's version, and one push can add many generations |
| Use the samples of the long branch | They leave with that branch, and a document that had one leaf while it was stemmed has none |
| An upgrade step: a command lists these leaves, and the operator purges each by name | Built (commit `16d7ee07`), and it worked on real data of 0.4.0. An independent review rejected it: by default, and after each restore of an old backup, a purge was still undone |
| **Count such a leaf as unseen if it lies below a stemmed history** | Chosen |

**Cost.** It widens [N220](N220-old-purge-refuses-conflict.md). In a stemmed document, a device's edit of an old leaf gets 403 below the generation of a revision that was purged before the upgrade,
or below the stored history of one that is purged later. `FormatFourStatesTest` has one such verdict that differs from that of 0.4.0.

**Tests.** `AncestryBoundTest.ancestorThatReturnedBeforeTheUpgradeAdmitsNoOther` and `returnedAncestorRevivesNoLeafOfALaggingCopy`.
