# K20: `_find` misses or repeats a document whose indexed value changes

**Found by** the developers, by reading the code.

**Symptom.** A document that matches before and after an update is returned twice, or not at all.

**Cause.** Each batch reads the current index, and the update moves the entry across the cursor.

**Open.** A fix needs a snapshot of the index for each result, which would delay the erasure of purged entries. It was not attempted. The selectors that differ from CouchDB are listed in the [reference](../docs/reference/compatibility.md#selectors).

**Test.** `FindRoutesTest.expectedFailureDocumentWhoseIndexedValueChangesIsReturnedOnce`.
