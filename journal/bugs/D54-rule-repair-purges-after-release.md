# D54: the repair of a lost rule purged records from after the release

**Found by** an independent test, run by a model.

**Symptom.** An order was released while the nodes were repairing D1. Records that then got 201 were erased.

**Cause.** The repair acted on the phase that its scan had found, and nothing ordered it with a release.

**Fix.** The release of a split partition's order first completes that order's repair. A later repair finds the repetition finished, because its id is fixed, and it skips a released order.

**Test.** `SplitPartitionRuleTest.repairPurgesNoWriteThatFollowsTheRelease`.

**Cost.** Such a release reads the rule in its shards, and gets 503 while a repair runs.
