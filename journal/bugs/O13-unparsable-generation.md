# The server issued a revision that it refused to parse

**Found by** an independent test of the limits, run by a model.

**Symptom.** An update of a replicated revision of generation 999,999,999 got 201, and every request that named the result got 400.

**Cause.** Only the parser had the limit.

**Fix.** Such an update gets 400. The revision can still be read and purged. The fix has no other cost.

**Test.** `EditRulesTest.issuesNoRevisionAboveTheHighestGeneration`.
