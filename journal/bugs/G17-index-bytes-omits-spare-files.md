# G17: `index_bytes` omits spare files

**Found by** a reading of the code by a model.

**Symptom.** The metric, the status page and `_info` could show half of an index's disk use.

**Cause.** They summed the live segments, but not the replaced files that await reuse.

**Fix.** `SegmentIndex.getDiskSizeBytes` adds those files.

**Test.** `FileReuseTest.diskSizeIncludesSpareFiles`.

**Cost.** None.
