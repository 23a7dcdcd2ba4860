# K4: damage stays undetected until a read

**Found by** the developers, by reading the code.

**Symptom.** A flipped bit is not repaired. If the only other holder of that write then loses its disk, the shard refuses service.

**Cause.** Checksums are verified only when a record is read.

**Fix.** `Scrubber` reads each store's registry files and log in the background. It reports a damaged record as compaction does, so the copy fetches it from a peer.

**Limits.** A disk that is lost before the next pass reaches the damage is still a second loss, and the shard refuses service. 
No scan can exclude that: a bit can flip after its last read, and the write then has no instance left.
An [unreadable block](N123-failed-mapped-read.md) without two intact peers is only logged, and ends the pass over the log.

**Restarts.** In 0.5.0 each restart began a new pass, so a node that restarted often never read the end of its log. The scrubber now saves its position every 8 MiB in a store attribute, which 0.5.0 ignores. `ScrubberTest` shows it.

**Cost** (reasoned, not measured). Each worker reads about 512 KiB/s through the page cache, so a pass over 8 GB takes 4 to 5 hours. A copy that finds damage needs both peers
to recover, which now also happens without a client's read.

**Tests.** `KnownIssueTest.bitFlipInAnUnreadDocumentIsRepaired` and `ColdRegistryTest.reportsTheLossOfEntriesThatNoLookupReads`.
`OperatorMistakeTest.unnoticedBitFlipAndALaterDiskLossRefuseService` and `KnownIssueTest.lossOfAChunkOnEveryHolderRefusesService` show the refusal after two losses. `OperatorMistakeTest.copiesAgreeAfterTheLossOfADamagedWriteIsAccepted` shows the state after `accept-loss`.
