# D18: A rejoin changes a document under a legal hold of the new primary

**Found by** an independent test, run by a model. It needs a combination.

**Cause and fix.** It shares both with other bugs: [A rejoin lost saved records, and undid erasures](D8-rejoin-loses-records.md).

**Test.** In `HandoverTest`: `documentUnderAHoldOfTheNewPrimaryGainsNoLeaf`.
