# J22: A restore at full speed fails the purges of other databases

**Found by** the [backup scenario](../backup-repository.md), run by a model.

**Symptom.** 627 purges of another database failed during a restore, with a p99 of 10 s. No other request failed.

**Cause.** The simulator shows the same symptom once the uploads in flight take about 2 s of each disk's write bandwidth. The eraser's rounds then overrun, and every copy refuses purges as overdue.
With disks of 500 KB/s and 12 batches of 80 KB in flight, 19 of 300 purges failed after up to 12 s, and no write did. With 2 batches, or with disks of 2 MB/s, none failed.

**Failed attempt.** A copy refused the merges of a restore while `Store.isErasureOverdue`. No purge failed, but the restore stored 28 batches in place of 98, and with 48 batches in flight 45 of 300 ordinary writes failed.
The test's client retried without a pause and gave up after 3,000 equal errors, which overstates both. Still, the refusal starts only when purges are already refused, and a minute of it would fail the restore.

**Fix.** Each worker limits the bytes of the merges that it has started and not yet synced (`MergeWindow`). The window starts at 128 KiB, grows by each merge that takes under 200 ms while others wait, and halves after one that takes over 400 ms.
One merge may always run, and none waits for over 10 s. It also applies to a reshard, a standby's stream and a handover. Chunks of attachments do not pass it.

**Result.** On the test's disks of 300 KB/s, none of 600 purges failed, instead of 100, and no upload failed. The backup scenario in which the failures first showed was not run again.

**Cost** (reasoned). Where a commit always takes over 400 ms, a worker merges one large batch at a time.

**Test.** `RestoreBandwidthTest.purgesSucceedDuringARestore`, formerly an expected failure.
