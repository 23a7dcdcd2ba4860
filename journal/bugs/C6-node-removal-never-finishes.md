# C6: `node remove` never finishes after a restart of the leaving node

**Found by** an independent test, run by a model.

**Symptom.** A leaving node that was killed while it erased its indexes stayed `leaving` with 0 copies.

**Cause.** The node confirmed its erasure only with an empty `indexes` directory, but its scan at the start skipped the tombstone indexes ([R7](R7-erased-id-stays-in-orphaned-index.md)).

**Fix.** The scan and the confirmation use one listing, `DirectoryEraser.listIndexDirectories`, so the confirmation waits only for what the scan erases.

**Test.** That of R7.
