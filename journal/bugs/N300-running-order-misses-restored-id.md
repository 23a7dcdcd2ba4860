# N300: a running order by id misses the ids of a concurrent restore

**Found by** an independent check of the promises, run by a model.

**Symptom.** A primary purged and re-created ids, and wrote a backup. A standby accepted an order for them, and restored that backup before the order was `saved`. The receipt became `erased`, and the documents were served.

**Cause** (read from the code). The restore covers only the ids whose backup numbers were stored before its freeze. The order resumes with the epochs that it fixed at its submission.

**Fix.** After its freeze, the restore also covers the re-created documents that a running order names, if that order follows the end of the backup. The first version skipped the orders of 0.1.0, whose receipts have no `kind`.

**Cost** (reasoned). If the backup has a re-created document, the freeze includes one read of each running order.

**Test.** `ReplacedDatabaseTest.runningOrderAppliesOnlyToAnEarlierBackupOfAnotherCluster` covers the server's part. `UnnumberedBackupTest` covers the command's part.
