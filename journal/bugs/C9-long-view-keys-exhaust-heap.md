# C9: rows with equal long keys exhaust the heap

**Found by** an independent test, run by a model.

**Symptom.** A view over 40 MB of documents ended a node with a heap of 1 GB, and then most of its starts.

**Cause.** The heap holds a separator for each block of an index segment. Rows that differ only in the id need their whole key as the separator, and one such row filled a block.

**Fix.** A block ends only where its separator has at most 64 B, plus 16 B for each of its terms, plus 1/64 of its size. That applies to JSON and text indexes too, and the file format is unchanged.
A limit by size alone was rejected: a block could then hold 25,000 terms, which a descending scan decodes again for each row.

With only that, an upgraded node still failed on the files of 0.5.0. `SeparatorLimit` now measures the separators before they are loaded, and an index far above the limit is rebuilt.

**Test.** `ViewIndexTest.rowsWithEqualLongKeysTakeLittleHeap` and `SeparatorLimitTest`.

**Cost.** A lookup among keys of 4 KiB decodes up to 256 terms instead of one. 
