# F3: an order's decision takes the last free space

**Found by** reading the jobs of orders, and shown in the simulator, both by models.

**Symptom.** On full disks, a large selector order stayed `running`, so its rule blocked the edits and purges of its matches.

**Fix.** A decision that gets 507 is replaced by one that cancels the orders with more than 64 matches.

**Remains.** If the decision just fits, the order stays `running`. The likely cause is that `saveDecision` writes it a second time, when a cancellation is no longer safe.

**Test** (expected to fail). `DiskReserveTest.orderWhoseDecisionTakesTheLastFreeSpaceEnds`.
