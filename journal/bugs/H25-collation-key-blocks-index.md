# H25: one string blocks a JSON index

**Found by** an independent test of the queries, run by a model.

**Symptom.** After a write of a million U+0F71, sorted queries got 503 and an erasure order never finished.

**Cause.** ICU searches a run of combining marks for a contraction from each of its marks.

**Fix.** Keys and comparisons insert the ignorable U+034F after every 30 marks of a run, much as Unicode's Stream-Safe Text Format does.

**Rejected.** Collating a fixed prefix indexes 5,000 ignorable characters followed by `z` as the empty string.

**Cost.** Keys of such strings can change, so the term version rises and every JSON index is rebuilt at the upgrade. Meanwhile `_find` scans, or gets 503 if it needs the index for its order.

**Test.** `LongStringTest.collatesLongRunOfCombiningMarks`, which does not finish on 0.3.0. `FormatCompatibilityTest` expects exactly these rebuilds.
