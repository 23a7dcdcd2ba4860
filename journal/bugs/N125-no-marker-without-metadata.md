# N125: former directories pass as intact after a run without metadata

**Found by** a test of the simulator's mutants, written by a model. It was not run on real processes.

**Symptom.** All nodes of a shard reboot while the metadata group is unreachable, save a purge, and restart on copies of their directories from before the reboot. They serve without the purge.

**Cause.** `LocalCopies.markStoreIfComplete` waited for the horizon, which only the metadata group reports. That run therefore left neither a marker nor a recorded position.

**Fix.** Copies that reboot together [wait for the metadata](N171-rollback-serves-until-voters-start.md). After reboots in sequence, a store renews its marker once it holds a copy and none is recovering.
A store without copies does not, or a failed mount would accuse the real directory. Nor does one with a preserved proof, which later metadata may still need.

**Cost** (reasoned, not measured). If a node recovers on a wrong directory without the metadata group, the real one then counts as having lost state, as it does with the group.

**Test.** `OperatorMistakeTest.formerDirectoriesAreDetectedAfterARunWithoutMetadata`.

**Remains** (part of [K5](K5-rollback-without-evidence.md)). The marker covers a worker, so it proves nothing while one of that worker's copies still recovers.
