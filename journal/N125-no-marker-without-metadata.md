# N125: former directories pass as intact after a run without metadata

**Found by** a test of the simulator's mutants, written by a model. It was not run on real processes.

**Symptom.** All nodes of a shard reboot while the metadata group is unreachable, save a purge, and restart on copies of their directories from before the reboot. They serve without the purge.

**Cause** (read, not traced). `LocalCopies.markStoreIfComplete` waits for the horizon, which only the metadata group reports. That run therefore leaves neither a marker nor a recorded position. It is a case of K5.

**Fix.** Open, with no attempt yet. A store that was complete before the reboot could renew its marker without the horizon, if that cannot make an intact directory look lost.

**Test.** `OperatorMistakeTest.expectedFailureFormerDirectoriesAreDetectedAfterARunWithoutMetadata`.
