# C11: large aggregations run all at once

**Found by** an independent test, run by a model, as a lead.

**Symptom.** Under 60 clients, every admitted `_aggregate` with 19,000 groups ran for 60 s and failed, while all held their groups in the heap. No node stopped.

**Cause.** The reservation follows the size of recent responses, and nothing limited the groups that the copies hold.

**Fix.** A run whose values exceed 32 KiB needs one of two permits of its worker before its next batch. A growing reservation was rejected: the workers of one query could wait for each other.

**Test.** `ConcurrentAggregationTest`.

**Cost.** A large aggregation can wait for two others.

**Second fix.** On a saturated machine, where one such request took 10 s, the 23 admitted ones still all ended after 60 s with a 503 that named other causes.
A run that has waited 25 s for its permit is now refused as an overload, instead of starting too late to finish. The first failure of a worker cancels the others, and a timeout of a call is named in its error.
`ConcurrentAggregationTest.aggregationsThatWaitTooLongAreRefusedAsAnOverload` shows it. The first batches still need no permit.
