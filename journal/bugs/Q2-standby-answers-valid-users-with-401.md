# Q2: With `_users` as a standby, the cluster tells every user that the password is wrong (401, not 503)

**Found by** an independent test, run by a model. It needs plain use.

**Cause and fix.** It shares both with other bugs: [A database that does not serve was taken for absent](M1-R4-Q2-Q3-hidden-database-taken-for-absent.md).

**Test.** `PropertyTransferTest.noCommandRemovesALinkedPrimary`, `SuccessorTest.orderWaitsForTheStagingDatabaseOfADeletedPredecessor`, `SessionEndTest.standbyRefusesNoPasswordAndAdmitsOnlyMonitoring`, `AccessLogRetentionTest`, `AccessLogSettingTest`.
