# J6, R110: a hold counted documents that an earlier order then purged

**Found by** a reading of the code by a model, and shown in the simulator.

**Symptom.** J6: a hold got 201 with `matched_count` 20 while a selector order was between Prepare and Apply. The order then purged those documents.
R110: a `held` receipt did not name a hold that was placed after its order.

**Cause.** The hold counted before it applied, and an order read the holds only from its node's cache, shard by shard. `RetentionJob` woke only for a release.

**Fix.** An order reads the holds from a quorum once all its rules are blocked, and defers each match that was tested against older ones. A hold that this read misses therefore finds the rules.
After it applies, it waits until those orders are saved, counts again, and stores a lower count. `RetentionJob` also wakes for a new hold.

**What remains.** An edit or purge that one copy logged before the hold, and that got no 201, can still spread. No fix exists: covers merge by union, and that copy may be unreachable.

**Cost** (reasoned). A hold scans twice, and gets 503 while it applies if such an order takes over 10 s. A batch of selector orders takes one metadata read, and stores its targets in its rules if that fails.
A new hold repeats the purge attempts of the held orders. Below feature level 6, only the response has the lower count.

**Tests.** `OrderProtocolTest.holdCountsOnlyTheDocumentsThatAnOverlappingOrderRetains` and `LegalHoldTest.receiptNamesAHoldThatIsPlacedAfterItsOrder`.
