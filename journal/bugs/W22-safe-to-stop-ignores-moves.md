# `safe-to-stop` ignores moves

**Found by** an independent test of topology changes, run by a model.

**Symptom.** Reads got 503 in a rolling restart during `node add`.

**Cause.** `StopSafety` looked only at the placement. A cut-over after the answer left the shard one voting copy.

**Fix.** A stop is safe only while the topology is stable. Checking the running moves would not do, because the next one can start after the answer.

**Cost** (reasoned, not measured). A rolling restart waits for the end of a change of nodes.

**Test.** `AdminServiceTest.refusesStopWhileCopiesMove`.
