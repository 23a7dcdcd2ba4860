# X7: A restore into a new cluster, or after a deletion, silently turns the access log off

**Found by** an independent test, run by a model. It needs plain use.

**Cause and fix.** It shares both with other bugs: [Deletions and restores lost properties, and a demotion kept one too many](R1-R2-X7-C2-properties-lost-by-lifecycle-operations.md).

**Test.** `PropertyTransferTest`, `SuccessorTest`, `DemotedConsumerTest`, `AccessLogRetentionTest`.
