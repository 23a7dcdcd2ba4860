# A purge consumer with a backlog gets 410 after every copy has moved

**Found by** an independent test under load on real processes, run by a model, as a lead. The simulator repeats it with 8 of 8 seeds.

**Symptom.** A consumer lags while all three copies of a shard move, without a fault. Its next read gets 410, and it must reseed. The reference documents this, and no purge is skipped silently.

**Cause** (inferred, not traced). A move does not carry the unread purge records, with their ids, to the new copy.

**Open.** No fix was attempted. The new copy would need those records, and cursors a translation to its sequences.

**Test** (expected to fail). `PurgeFeedTest.backlogSurvivesTheMoveOfEveryCopy`.

**Examined, and not built.** Delaying a cut-over until every consumer has caught up would let a stopped consumer block the replacement of a node.
