# N77: purges of conflicts blocked the log of a full disk

**Found by** an independent test of the fix for H19, run by a model.

**Symptom.** On full disks, one `_purge` named the small conflicts of 30 documents with winners of 500 kB. It got no answer, and later purges and queries got 503.

**Cause.** Each phase of a purge that retains a leaf appends the whole document again, and admission did not count those bytes.

**Fix.** Both phases, and their replication, use the admission of N79. A purge that does not fit is refused and retried while compaction reclaims the space.

**Cost.** Each worker keeps twice its largest record allocated, instead of once. On a full disk, a purge of many such documents can time out with 503, and must
be repeated.

**Test.** `FullDiskAdmissionTest.purgesOfConflictsRewriteLargeWinners`.

## Writes used that space

Until an allocation failed, writes left only the space of the largest record once. A purge of a conflict beside it then got 503 until space was freed.

**Fix.** Writes leave it twice. Small order records on a full disk still use the second half.

**Cost.** It [delayed large writes](M290-large-writes-wait-for-allocation.md).

**Test.** `FullDiskStoreTest.writesThatPrecedeAFailedAllocationLeaveSpaceToRewriteTheLargestRecord`. Two cases of `FullDiskAdmissionTest` had used this bug to produce a purge without space; they now delete ready segments.
