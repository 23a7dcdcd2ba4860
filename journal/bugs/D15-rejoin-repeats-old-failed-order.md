# D15: A rejoin runs an old, failed and released order again, and erases the records written after its release

**Found by** an independent test, run by a model. It needs a combination.

**Cause and fix.** It shares both with other bugs: [A rejoin lost saved records, and undid erasures](D8-rejoin-loses-records.md).

**Test.** In `HandoverTest`: `ruleThatTheStandbyHasIsNotRepeated`.
