# D17: A rejoin brings back the edit of a revision that the new primary purged

**Found by** an independent test, run by a model. It needs a combination.

**Cause and fix.** It shares both with other bugs: [A rejoin lost saved records, and undid erasures](D8-rejoin-loses-records.md).

**Test.** In `HandoverTest`: `stemmedEditOfAPurgedRevisionWaitsForTheOperator`.
