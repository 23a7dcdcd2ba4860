# N200: a transient read error destroyed saved writes of a sole copy

**Found by** an independent test of the fix for N123, run by a model. No release had the defect.

**Symptom.** One log block failed for 2 s during a compaction. Afterwards 15 bodies were in no file.

**Cause.** A block that failed twice counted as damage, although its bytes were intact.

**Fix.** That change was undone, so a failed read [stops the node again](N123-failed-mapped-read.md).

**Test.** `UnreadableSectorTest.failedReadDiscardsNoRecord`.
