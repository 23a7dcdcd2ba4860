# H26: one string blocks selector orders

**Found by** an independent test of the resource limits, run by a model.

**Symptom.** With two million unordered combining marks in one document, another patient's order stayed `running`.

**Cause.** The JDK's normalizer orders marks by insertion.

**Fix.** `CombiningMarks.sortLongRuns` first sorts each run of over 30 marks by combining class. The result is unchanged, which stored hashes require.

**Cost.** One more pass over each string of over 30 characters. Not measured.

**Test.** `LongStringTest.normalizesLongRunOfUnorderedCombiningMarks`, which does not finish on 0.3.0, and `normalizesAsTheJdkDoes`.
