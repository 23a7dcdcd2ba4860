# D13: A rejoin serves records that were written before an erased order of the new primary

**Found by** an independent test, run by a model. It needs a fault.

**Cause and fix.** It shares both with other bugs: [A rejoin lost saved records, and undid erasures](D8-rejoin-loses-records.md).

**Test.** In `HandoverTest`: `matchOfAReleasedOrderOfTheNewPrimaryWaitsForTheOperator`.
