# J13: the text of a purged document stays in a text index until the deadline

**Found by** a reading of the code by a model.

**Symptom.** The positions in a text index's files sufficed to reconstruct a purged text for up to 40 minutes, however small and idle the index was.

**Cause.** Only the schedule, `_compact` and orders started an erasure pass.

**Fix.** An index of content starts an extra pass a sixtieth of the deadline, and at least a minute, after the previous one if its copies have new purges. Each worker has a budget of 1 MiB of index and one pass a second.
With a fixed minute, a deadline of 30 days no longer spared the rewrites, which `FieldIndexTest` showed. A failed extra pass starts no rebuild, and changes no schedule.

**Remains.** An index above 600 MiB, or one that the budget does not reach, waits for the deadline, as the guarantee permits. Segments are immutable, so each pass rewrites nearly the whole index:
under sustained purges, no method both erases sooner and writes less. Omitting positions would not help, because the terms reveal the content too.

**Cost** (reasoned). A worker rewrites up to 1 MiB/s more on average.

**Test.** `FileReuseTest.erasesPurgedTermOfASmallIndexLongBeforeTheDeadline`.
