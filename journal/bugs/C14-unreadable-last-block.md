# C14: an unreadable last block of a file stops the node for good

**Found by** an independent test, run by a model.

**Symptom.** One bad sector under the end of a segment or the manifest stopped the node, and each later start.

**Cause.** `BadBlocks` cleared only the bytes up to the end of the file. The kernel reads a block before such a partial write. Commits bypassed `BadBlocks`, although the first one of a segment is partial too.

**Fix.** `FileHandle.clearBlock` uses `fallocate` with `FALLOC_FL_ZERO_RANGE` for a short block. A commit at an unaligned offset passes `BadBlocks`, outside the group commit.
Writing the whole block and truncating was rejected: a crash in between would leave a segment that overlaps its successor.

**Test.** `BadBlockTest.storeStartsWithAnUnreadableLastBlockOfItsManifest` and `commitsPassTheUnreadableFirstAndLastBlocksOfReadySegments`.

**Cost.** None.
