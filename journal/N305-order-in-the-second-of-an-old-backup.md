# N305: an order in the second of another cluster's old backup does not apply

**Found by** an independent test of the fix for N304, run by a model.

**Symptom.** A primary on 0.2.0 purged and re-created an id, and wrote a backup. A standby erased the id within the same second, restored that backup, and served the id.

**Cause.** That backup's header has only whole seconds, and an order of the same second counts as earlier.

**Open, with no attempt yet.** Counting it as later would reopen N304 for that second. It could count as earlier only if the backup holds its receipt.

**Test.** `ReplacedDatabaseTest.expectedFailureOrderAppliesToABackupWithoutANumberOfTheSameSecond`.
