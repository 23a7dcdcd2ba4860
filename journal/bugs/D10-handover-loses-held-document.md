# D10: A rejoin destroys a document under a legal hold that both clusters have

**Found by** an independent test, run by a model. It needs a fault.

**Cause and fix.** It shares both with other bugs: [A rejoin lost saved records, and undid erasures](D8-rejoin-loses-records.md).

**Test.** In `HandoverTest`: `holdOfBothClustersRetainsEveryUnsentLeaf`.
