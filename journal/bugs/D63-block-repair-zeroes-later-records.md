# D63: the repair of an unreadable block zeroes the following records unnoticed

**Found by** an independent test of an earlier fix, run by a model.

**Symptom.** A copy reported the one record that a client had read, and then zeroed its whole last block. After the same fault on each node in turn, a saved document was in no log.

**Cause.** Compaction ran only to the end of the damaged record, but a wipe that ends in an unreadable block clears all of it.

**Fix.** Once a store has met an unreadable block, compaction runs one block past a damaged record. It then forgets the other records of that block, and the copy fetches them.

**Test.** `BadBlockTest.repairOfARecordReportsTheLaterRecordsOfItsBlock`.
