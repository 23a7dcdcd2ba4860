# R2: Receipts stop listing `peer_detached` after a deletion and restore, so `verify-receipt` passes while the standby holds the patient

**Found by** an independent test, run by a model. It needs a combination.

**Cause and fix.** It shares both with other bugs: [Deletions and restores lost properties, and a demotion kept one too many](R1-R2-X7-C2-properties-lost-by-lifecycle-operations.md).

**Test.** `PropertyTransferTest`, `SuccessorTest`, `DemotedConsumerTest`, `AccessLogRetentionTest`.
