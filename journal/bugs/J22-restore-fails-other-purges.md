# J22: A restore at full speed fails the purges of other databases

**Found by** the [backup scenario](../backup-repository.md), run by a model. **Open.**

**Symptom.** 627 purges of another database failed during a restore, with a p99 of 10 s. No other request failed.

**Cause.** The simulator shows the same symptom once the uploads in flight take about 2 s of each disk's write bandwidth. The eraser's rounds then overrun, and every copy refuses purges as overdue.
With disks of 500 KB/s and 12 batches of 80 KB in flight, 19 of 300 purges failed after up to 12 s, and no write did. With 2 batches, or with disks of 2 MB/s, none failed.

**Failed attempt.** A copy refused the merges of a restore while `Store.isErasureOverdue`. No purge failed, but the restore stored 28 batches in place of 98, and with 48 batches in flight 45 of 300 ordinary writes failed.
The test's client retried without a pause and gave up after 3,000 equal errors, which overstates both. Still, the refusal starts only when purges are already refused, and a minute of it would fail the restore.

**What remains to try.** Delay the reply to a merge, or bound the restore's bytes in flight, by the duration of the log's commits, so that a round never becomes overdue. Two batches reached 89 of the 98 without a failed purge.

**Test.** `RestoreBandwidthTest` is expected to fail: with disks of 300 KB/s, 100 of its 600 purges do.
