# N64: `purge_seq` decreases when another copy answers

**Found by** an independent test of the fix for `purge_seq` after a reboot, run by a model.

**Symptom.** On a node without a copy of the shard, it was 4294967314, and 4294967306 after a failover and one more purge.

**Cause.** It sums the purge sequences of the answering copies. Each copy has its own sequence, whose counter restarts at that copy's reboots.

**Failed attempt.** A copy answered with the sum of its own sequence and its purge cursors for both peers. The test passed, but the cursors lag by different amounts: with one link
between two copies cut, consecutive reads through different nodes gave 4294967347 and, after another purge, 4294967344. Such a lag needs no reboot, so the change was discarded.

**Second failed attempt.** With the number of registry entries in the upper bits, the test passed, because it purges a new id. A failover without such a purge
still lowered the value, from 1103806595073 to 1099511627777, and 8,192 purged ids would exceed the exact integers of JavaScript. It was discarded.

**Rejected** (by reasoning; none was built). The number of registry entries does not grow with a second purge of an id. A maximum that the coordinator keeps would not grow
while a lower copy answers, and would decrease at a restart. A fix needs a durable count that is a function of the registry alone.

**Decision.** The contract changed: `purge_seq` has no order. It is a hash of the database id and of each answering copy's index and purge sequence, so equal values
mean that no purge was saved between them. The sum did not guarantee even that, because two rebooted copies count through the same values. The hash also changes without a purge when another copy answers.

**Tests.** `PurgeSequenceTest`, and `ChangeFeedTest.purgeTokenDoesNotRepeatAfterAReboot`.
