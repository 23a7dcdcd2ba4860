# N300: a running order by id misses the ids of a concurrent restore

**Found by** an independent check of the promises, run by a model.

**Symptom.** A primary purged and re-created ids, and wrote a backup. A standby accepted an order for them, and restored that backup before the order was `saved`. The receipt became `erased`, and the documents were served.

**Cause** (read from the code). The restore covers only the ids whose backup numbers were stored before its freeze. The order resumes with the epochs that it fixed at its submission.

**Open, with no attempt yet.** The restore could also cover the targets of running orders, or a resumed order could test them against that restore's backup number.

**Test.** `ReplacedDatabaseTest.expectedFailureRunningOrderAppliesToTheBackupOfAnotherCluster`.
