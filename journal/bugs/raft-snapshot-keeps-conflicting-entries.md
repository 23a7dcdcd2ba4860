# A Raft snapshot keeps conflicting entries

**Found by** a comparison of MicroRaft 0.7 with 0.9 by a model.

**Symptom.** In a scripted test, a voter reported a last term below that of its snapshot. No loss was seen.

**Cause.** MicroRaft keeps the entries after an installed snapshot without comparing the term at its index.

**Fix.** `RaftMessageGuard` discards them first if that term differs.

**Cost** (reasoned, not measured). None.

**Test.** `RaftMessageGuardTest.snapshotDiscardsEntriesThatFollowAConflictingEntry`.
