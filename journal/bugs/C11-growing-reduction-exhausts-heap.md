# C11: a reduction that grows with its input exhausts the heap

**Found by** an independent test, run by a model.

**Symptom.** Four queries of a `_sum` over objects with 2 million names ended the node.

**Cause.** Nothing limited a reduction, or the number of large ones that were combined at once.

**Fix.** `ReductionPlan` refuses a reduction above 1 MiB with `reduce_overflow_error`, and combines partial ones as soon as they exceed that size together. The coordinator uses it too, and refuses a group whose shards have over 32 MiB.

**Test.** `LargeViewValueTest.refusesAReductionThatGrowsWithItsInput`.

**Cost.** Queries with larger reductions, which 0.5.0 answered while the heap sufficed, now fail.
