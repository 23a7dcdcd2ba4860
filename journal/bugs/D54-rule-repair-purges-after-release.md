# D54: the repair of a lost rule purged records from after the release

**Found by** an independent test, run by a model.

**Symptom.** An order was released while the nodes were repairing D1. Records that then got 201 were erased.

**Cause.** The repair acted on the phase that its scan had found, and nothing ordered it with a release.

**Fix.** The release of a split partition's order first completes that order's repair. Each repair reads the rule's shards again before it acts, and releases a repetition that an earlier attempt has left.
A first version only skipped released orders. The script then showed 42 repairs of 40 orders, of which two kept standing. By the code, a scan had taken a running repetition for a gap.

**Test.** `SplitPartitionRuleTest.repairPurgesNoWriteThatFollowsTheRelease` and `gapThatHasClosedSinceItsScanStartsNoOrder`.

**Cost.** Such a release reads the rule in its shards, and gets 503 while a repair runs.
