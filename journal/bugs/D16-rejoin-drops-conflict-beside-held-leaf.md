# D16: A rejoin silently drops a saved conflict if another unsent leaf brings its document under a hold

**Found by** an independent test, run by a model. It needs a combination.

**Cause and fix.** It shares both with other bugs: [A rejoin lost saved records, and undid erasures](D8-rejoin-loses-records.md).

**Test.** In `HandoverTest`: `holdOfBothClustersRetainsEveryUnsentLeaf`.
