# N381: a returning disk cannot detect a fork of the metadata (open)

**Found by** reading the code for N380, by a model, and reproduced in the simulator.

**Symptom.** All voters reboot on empty mount points, and every non-voter missed the creation of a database. The group continues from the stale cache, and the remounted disks drop that database. By the code, the same holds if most voters reboot on older directories (K5).
An independent test of N380, run by a model, showed it on three real nodes too: one was stale, one rebooted on an empty mount point, and the third was declared lost, which exempts it from N380's rule.
After the remount, both nodes answered that they had no voter majority, for an unknown reason. No fix was attempted for this variant, and no test in the project shows it.

**Cause.** A state does not name its ancestors, so a fork with a higher version looks like a deletion.

**Failed attempts.** N380's rule for this case too blocked the documented recovery of empty voters from a non-voter's cache. So did an exception only for validated caches, in a cluster that had just started. Recording the ancestors in each state was not attempted.

**Test.** `MetadataHistoryTest.expectedFailureDatabaseSurvivesFailedMountsOfAllVotersWithAStaleNonVoter`.
