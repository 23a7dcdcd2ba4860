# F3: an order's decision takes the last free space

**Found by** reading the jobs of orders, and shown in the simulator, both by models.

**Symptom.** On full disks, a large selector order stayed `running`, so its rule blocked the edits and purges of its matches.

**First fix.** A decision that got 507 was replaced by one that cancelled the large orders. If the decision just fitted, the order still stayed `running`:
Apply and every new owner wrote it again, when a cancellation was no longer safe.

**Fix.** More than 64 targets are stored once, before the decision, which holds only their hash. If that write gets 507, the order is cancelled.

**Test.** `DiskReserveTest.orderWhoseDecisionTakesTheLastFreeSpaceEnds`.
