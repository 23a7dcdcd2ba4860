# A purge consumer with a backlog gets 410 after every copy has moved

**Found by** an independent test under load on real processes, run by a model, as a lead. The simulator repeats it with 8 of 8 seeds.

**Symptom.** A consumer lags while all three copies of a shard move, without a fault. Its next read gets 410, and it must reseed. The reference documents this, and no purge is skipped silently.

**Cause.** A move does not carry the unread purge records, with their ids, to the new copy.

**Failed attempt.** A new copy read its log from the start if the cursor named a sequence of the former holder. All 16 simulated runs still ended with 410, with and without
earlier consumed purges: each new copy has records without ids, and nothing distinguishes an unread purge among them from a delivered one.

**Open.** A move would have to append the retained records although their covers are already merged, and to store which cursors may skip the records without ids.
That was not built. A mistake in it would skip a purge silently, where the consumer now gets 410.

**Test** (expected to fail). `PurgeFeedTest.backlogSurvivesTheMoveOfEveryCopy`.

**Examined, and not built.** Delaying a cut-over until every consumer has caught up would let a stopped consumer block the replacement of a node.
