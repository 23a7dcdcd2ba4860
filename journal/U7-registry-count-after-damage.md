# U7: the registry count is too low after file damage

**Found by** an independent test, run by a model.

**Symptom.** The `REGISTRY` counts of the nodes differed by up to 224, although `verify` passed.

**Cause.** `RegistryMaintenance` subtracts every lost entry from `coldKeyCount`, including one whose key has a newer state. The test shows this cause; the original run was not traced.

**Open.** The keys of a damaged page are unknown, so a fix must count the distinct keys of all files. It was not attempted.

**Test.** `ColdRegistryTest.expectedFailureRegistryCountIsExactAfterTheLossOfSupersededEntries`.
