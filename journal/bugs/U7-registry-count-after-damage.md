# U7: the registry count is too low after file damage

**Found by** an independent test, run by a model.

**Symptom.** The `REGISTRY` counts of the nodes differed by up to 224, although `verify` passed.

**Cause.** `RegistryMaintenance` subtracts every lost entry from `coldKeyCount`, including one whose key has a newer state. The test shows this cause; the original run was not traced.

**Fix.** After the loss of registry entries or damage at the start, `ColdKeyRecount` counts the distinct keys of the copy's files in the background. A durable flag repeats that after a crash.

**Cost** (reasoned, not measured). One scan of the files and one lookup for each entry, during which the worker flushes no registry. The copy has one more attribute.

**Test.** `ColdRegistryTest.registryCountIsExactAfterTheLossOfSupersededEntries`.
