# D9: A rejoin loses records that were written after the release of an unsent selector order

**Found by** an independent test, run by a model. It needs a fault.

**Cause and fix.** It shares both with other bugs: [A rejoin lost saved records, and undid erasures](D8-rejoin-loses-records.md).

**Test.** In `HandoverTest`: `releasedOrderSparesTheLaterWritesOfBothClusters`.
