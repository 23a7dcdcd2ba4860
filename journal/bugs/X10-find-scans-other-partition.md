# X10: a partition's `_find` counts the documents of another

**Found by** an independent test, run by a model.

**Symptom.** `total_docs_examined` gave the number of foreign ids with a prefix, so a reader of one partition recovered the ids of another.

**Cause.** The partition was only a condition of the selector, and the planner prefers a list of ids to a range.

**Fix.** `IndexCandidate.createRanges` takes the partition, and clips every range of the id index to it.

**Test.** `NoninterferenceTest.otherPartitionsChangeNoResponse`.

**Cost.** None.
