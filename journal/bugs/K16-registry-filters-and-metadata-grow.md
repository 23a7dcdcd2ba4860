# K16: registry filters grow, and creating databases is quadratic

**Found by** the developers, by reading the code and in the [limits scenario](../limits.md).

**Symptom.** The heap grows by about 2 bytes for each id ever purged on a copy. The second 50 databases wrote 3.2 times the metadata bytes of the first 50.

**Cause.** Each registry file keeps its Bloom filter in memory. Each metadata command encodes and writes the whole state.

**Open.** Fixes need filters that are read on demand and an incremental metadata file. Neither was attempted.

**Test.** `ColdRegistryTest.expectedFailureFilterMemoryIsIndependentOfThePurgeCount` and `MetadataLimitsTest.expectedFailureBytesWrittenPerCreationAreIndependentOfTheDatabaseCount`.
