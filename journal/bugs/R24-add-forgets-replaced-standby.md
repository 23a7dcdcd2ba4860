# R24: `standby add` and `remove` forgot a standby whose cluster was replaced

**Found by** an independent test, run by a model.

**Symptom.** An empty cluster took the peer's URLs. After `add` or `remove`, receipts listed no disk, although the former standby still had the record.

**Cause.** A peer without the link counted as proof that the standby was erased.

**Fix.** The id of a link names both clusters. If another one answers, the database is marked as by `remove --force`. `add` also marks a link of release 0.5.0 that its peer lacks.

**Test.** `StandbyLinkTest.receiptListsAStandbyWhoseClusterWasReplaced`

**Cost.** One more message for each command.
