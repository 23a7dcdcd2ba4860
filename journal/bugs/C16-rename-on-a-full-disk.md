# C16: a rename on a full disk stops the node

**Found by** an independent test, run by a model.

**Symptom.** Compaction stopped the node with `DiskFullException` when the segment names filled a directory block.

**Cause.** ext4 adds the new name before it removes the former one. The reuse of a segment and the erasure of the snapshot did not expect that to fail.

**Fix.** Such a segment is wiped and deleted, which frees an entry. The snapshot is erased under its own name; its checksums refuse a partly zeroed one.

**Test.** `FullDirectoryTest`.

**Cost.** None.
