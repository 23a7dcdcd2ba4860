# X420: `_purge_diff` revealed that another partition has a selector order

**Found by** an independent test on real processes, run by a model. No release had the defect.

**Symptom.** For a leaf with `"doc":null`, the response to a reader of one partition gained a row once another partition of its shard had a selector order. Its devices then also uploaded their unsynced leaves.

**Cause.** `RuleMatchEvaluator` asked for the content whenever the copy had any selector.

**Fix.** It asks only if a selector applies to the document's partition (`RuleSet.computeSelectorScope`).

**Test.** `NoninterferenceTest.onlyASelectorOrderThatCoversAPartitionChangesItsPurgeDiff`.

**Cost** (reasoned). One pass over the rules of each probed shard, until the first that applies to the whole database.
