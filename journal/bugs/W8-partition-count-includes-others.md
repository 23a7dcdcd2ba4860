# W8: a partition's counts include writes to other partitions

**Found by** an independent test of the queries, run by a model.

**Symptom.** An idle partition of 5 documents reported 3 to 8. The `offset` of `_design_docs` could also exceed `total_rows` (U14).

**Cause.** The count was the difference of two shard-wide offsets from separate scans, and `offset` used a third.

**Fix.** An `IdRange` has a scope, within which one scan counts both numbers. Partitions, `_design_docs` and `_local_docs` all use it.

**Cost.** The scan message has one more field. A partition listing takes one scan instead of three.

**Test.** `ScopedCountTest`; both tests fail without the fix.
