# M142: the erasure of an uncached hot document could miss its 10 seconds

**Found by** a reading of the code by a model.

**Symptom.** The eraser made one blocking read for each revision, and each waited for the one before it. At 0.1 ms for a read, 100,000 uncached revisions take 10 s (reasoned, not measured on a device).

**Cause.** Links lead backward, and the store only reads ahead.

**Fix.** While the links of a chain are at most 16 KiB long, the scanner reads as much before an uncached header as the chain has spanned so far, up to 128 KiB.

**Failed attempt.** Reading 128 KiB before any header near the previous one also applied to unrelated documents. An order then read 1 MB in `FieldIndexTest`, which permits 288 KB.

**Cost.** The last read of a chain may fetch as many needless bytes as the chain spans. Revisions that lie further apart still take one read each, so 100,000 of them span at least 1.6 GB of the log.

**Test.** `LongChainTest` counts the blocking reads for 1,000 revisions.
