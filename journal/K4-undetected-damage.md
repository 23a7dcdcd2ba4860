# K4: damage stays undetected until a read

**Found by** the developers, by reading the code.

**Symptom.** A flipped bit is not repaired. If the only other holder of that write then loses its disk, the shard refuses service.

**Cause.** Checksums are verified only when a record is read.

**Open.** A fix needs a background scan of all files, and was not attempted.

**Test.** `KnownIssueTest.expectedFailureBitFlipInAnUnreadDocumentIsRepaired`; `OperatorMistakeTest.unnoticedBitFlipAndALaterDiskLossRefuseService` shows the refusal. The same review suspected that a leaf is served without a lost chunk; `KnownIssueTest.lossOfAChunkOnEveryHolderRefusesService` shows a refusal there too. The state after `accept-loss` was not tested.
