# H19: compaction blocked the log on a full disk

**Found by** an independent test of storage faults, run by a model.

**Symptom.** Another program filled the disks, and the oldest document had 6 MB. After about 200 purges, purges and queries got 503, and purged bodies stayed.

**Cause.** Compaction appended a copy that the ready segments could not hold. Its commit waited for a segment, which only a later commit could free.

**Fix.** The ready segments include the size of the largest record, and `SpaceTier` divides them. Compaction copies only what fits, and otherwise pauses. It
also starts whenever the ready space runs low: a large log with less than 5% of obsolete bytes refused purges for ever.

**Failed attempt.** With the former margin of 1.5 segments, a pass over 140 segments of live records stopped halfway: the padding of its commits used up the
ready space. Purges now leave two segments, and such a pass uses larger commits.

**Related.** A log of many live records could still use up that margin; see [F1](F1-compaction-exhausts-ready-space.md). N77 and N79 describe two further causes of a blocked log.

**Cost.** Each worker keeps the size of its largest record allocated, until a restart after that record is gone. Reasoned, not measured.

**Tests.** The first three of `FullDiskStoreTest`.
