# L19: two failed mounts lost saved writes silently

**Found by** an independent test of combined faults, run by a model.

**Symptom.** Two nodes ran on empty worker directories while the third was down. A new database, or a deleted one's retained registry, was stored there.
After the remount it was empty and reported as converged.

**Cause.** Only a peer or a marker could prove that a copy had once served. The third node had never seen these copies, and the marker of a mount point
counts only after all its copies have recovered.

**Fix.** Each worker commits the id of its store as a cluster property. While the metadata names another store, no copy starts without a recovery, and each
missing copy has lost state. A store replaces the registration only after those losses are durable. So the real directories refuse these shards until a
mount point returns or the loss is accepted, and their other shards resume.

**Rejected.** Refusing new copies on a worker with lost state misses a worker that had no copy, and one whose copies have recovered.
Making a first store wait for its registration would force databases created at a cluster's start through a recovery. A store that fails
before its first commit is therefore not recorded.

**Cost.** One metadata commit for each worker at its first start and after each change of its directory. Database ids start higher.

**Tests.** `OperatorMistakeTest.databaseCreatedOnTwoMountPointsRefusesServiceAfterTheRemount` and `metadataProvesTheLossOfAllWorkerDirectoriesAfterAReboot`.
