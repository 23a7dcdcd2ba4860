# A restore silently omitted indexes above the limit

**Found by** a model, by reading the fix that limits a database to 256 indexes.

**Symptom.** A database of 0.3.0 may have more. After a restore, the design documents above the limit had no indexes, and nothing reported it.

**Cause.** Only the periodic index audit defined the indexes of a restored database, under the limits of an edit, and it ignores refusals.

**Fix.** The command defines the indexes before the rename, and a staging database is exempt from the limits of one database. It may also use the reserve of the metadata. If a definition is still refused, the command names its design document and restores the data.

**Cost** (reasoned, not measured). One request and one metadata command for each design document, while the replaced database is frozen.

**Test.** `MetadataLimitsTest.restoreKeepsIndexesAboveTheLimitsOfAnEdit` and `RestoreContentTest.liveLeafOfTheReplacedDatabaseIsNotAmbiguousAndIndexesAreDefinedAtOnce`.
