# C15: one bad sector counts as up to 32

**Found by** an independent test, run by a model.

**Symptom.** Eight bad sectors used up the limit of 64 blocks, and the node could not start.

**Cause.** The retry went through the page cache, where every read of a large folio fails if one of its blocks does.

**Fix.** The retry reads each block with `O_DIRECT`. Dropping the range from the cache was rejected, because readahead can create the folio again.

**Test.** `BadBlockTest.badBlockDoesNotMaskTheRestOfItsFolio`, with `SimulatedFileSystem.setFolioBytes`.

**Cost.** One more descriptor during a retry.
