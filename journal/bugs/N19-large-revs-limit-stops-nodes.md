# A large `_revs_limit` made an update stop two nodes

**Found by** an independent test of the core, run by a model.

**Symptom.** With a limit of 2,147,483,647, the 33rd revision of any document stopped both peers of the proposing copy.

**Cause.** The length of the retained history, twice the limit, was cast to an `int`, which is negative from 2^30 on.

**Fix.** The length stays a `long` until it is known to be below that of the history. The fix has no cost.

**Test.** `EditRulesTest.highestRevsLimitsKeepTheWholeHistory`.
