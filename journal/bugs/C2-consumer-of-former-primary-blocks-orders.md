# C2: After a planned promotion, a purge consumer of the former primary keeps every order `saved`

**Found by** an independent test, run by a model. It needs plain use.

**Cause and fix.** It shares both with other bugs: [Deletions and restores lost properties, and a demotion kept one too many](R1-R2-X7-C2-properties-lost-by-lifecycle-operations.md).

**Test.** `PropertyTransferTest`, `SuccessorTest`, `DemotedConsumerTest`, `AccessLogRetentionTest`.
