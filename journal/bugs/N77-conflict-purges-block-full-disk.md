# N77: purges of conflicts blocked the log of a full disk

**Found by** an independent test of the fix for H19, run by a model.

**Symptom.** On full disks, one `_purge` named the small conflicts of 30 documents with winners of 500 kB. It got no answer, and later purges and queries got 503.

**Cause.** Each phase of a purge that retains a leaf appends the whole document again, and admission did not count those bytes.

**Fix.** Both phases, and their replication, use the admission of N79. A purge that does not fit is refused and retried while compaction reclaims the space.

**Cost.** Each worker keeps twice its largest record allocated, instead of once. On a full disk, a purge of many such documents can time out with 503, and must
be repeated. If inserts have used the ready space, such a purge gets 503 until other purges or the operator free some; that case is reasoned.

**Test.** `FullDiskAdmissionTest.purgesOfConflictsRewriteLargeWinners`.
