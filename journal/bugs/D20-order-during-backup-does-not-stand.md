# D20: An order during a repository backup stands in no later backup

**Found by** an independent test, run by a model.

**Symptom.** After a restore, the receipt said `standing`, but a write of the id got 201.

**Cause.** The backup removed the ids of orders without a receipt from the covers, and stored a position past them.

**Fix.** The repository stores the covers unfiltered, and `RepositoryFrames` filters them by the receipts of the latest backup. Keeping the position instead would never advance it under continuous orders.

**Cost.** None.

**Tests.** `RepositoryBackupTest.orderDuringABackupStandsOnceABackupHasItsReceipt`, `RepositoryDifferentialTest`.
