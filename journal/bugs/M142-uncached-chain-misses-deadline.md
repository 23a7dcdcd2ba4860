# M142: the erasure of an uncached hot document could miss its 10 seconds

**Found by** a reading of the code by a model.

**Symptom.** The eraser made one blocking read for each revision, and each waited for the one before it. At 0.1 ms for a read, 100,000 uncached revisions take 10 s (reasoned, not measured on a device).

**Cause.** Links lead backward, and the store only reads ahead.

**Fix.** If an uncached header lies within 16 KiB before the previous one, the scanner reads the 128 KiB before it too.

**Cost.** Such a read may fetch bytes that no chain needs. Revisions that lie further apart still take one read each, so 100,000 of them span at least 1.6 GB of the log.

**Test.** `LongChainTest` counts the blocking reads for 1,000 revisions.
