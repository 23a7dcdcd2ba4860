# D35: the upgrade deletes the witness files of 0.5.0

**Found by** an independent test of an earlier fix, run by a model.

**Symptom.** A cluster with a `witness_directory` was upgraded, erased a document, and returned to 0.5.0 and to snapshots from before the upgrade. It served the document.

**Cause.** The first fix of [K5](K5-witness-rolls-back-with-data.md) renamed the files at every feature level, so 0.5.0 found none.

**Fix.** Such a file stays in use until the first start at level 6.

**Test.** `WitnessFileTest.keepsTheFileOfRelease050CurrentUntilTheLevelIsRaised`.
