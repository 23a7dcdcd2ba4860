# N183: a standby's order just after a backup left no cover

**Found by** an independent test of the restore fixes on real processes, run by a model.

**Symptom.** That of [N132](N132-standby-serves-erased-id.md), for an order within a second of the end of a short backup.

**Cause.** The second number of the backup ran ahead of the clock, and so of the order's number.

**Fix.** A backup takes its numbers at the pace of the clock, as orders do.

**Cost** (reasoned, not measured). A backup waits up to a second for each of its two numbers.

**Test.** `ReplacedDatabaseTest.numbersOfAShortBackupDoNotOutrunTheClock`.
