# An id erased on a standby returned with the primary's backup

## Found by

An independent test of the operator's tools on real processes, run by a model.

## Symptom

A standby restored a backup. The primary purged and re-created an id, and wrote a second backup. The standby erased the id, restored that backup, and
served the id under an `erased` receipt.

## Cause

The order closed the epoch that the standby knew, and the backup held the next one.

## Fix

An order by id, and in a restored database a `_purge` with `"*"`, store a backup number for each id, and raise the backup counter to it. A restore
omits a re-created document if its backup is not above that number, and [covers it](N132-standby-serves-erased-id.md) once the replaced database is frozen. Only the
clocks order the events of two clusters. A purge by revision needs no number, because it names the tree that it removes.

## Replaced in 0.5.0

[Timelines](../timelines.md) replaced the numbers, and order every purge from that release on. The rest of this file describes the numbers.

## Purges before 0.5.0

Their covers are the same whether the purge preceded or followed the other cluster's re-creation. Since 0.6.0 the restore lists such a document as a conflict, and omits it unless the operator keeps it (`LegacyCollisions`).
It does so if the backup has a tree that an earlier release created after a purge, and the replaced database or a registry file has that id as purged only by earlier releases, and not created again.
That purge then counts once more on a timeline of its own, in a form that 0.5.0 reads, so keeping and later purges work as for any conflict.

The list also has a valid document whose purge the standby had only inherited, if the primary re-created it between the standby's last restore and the upgrade. Each restore of that tree lists it again.
An independent test found the same in one cluster that restored a backup from between the purge and the re-creation, and then a later one. A replaced or deleted database therefore records its re-creation in the covers.
That document is still listed if the first of those restores ran in a new cluster or in an earlier release.
The restore reads the staging database once for each document that an earlier release re-created. A tree that was created after the upgrade is not listed.

## Rejected options

None of these was built.

- Closing an epoch that follows the clock: a delayed order would remove a document that was re-created after another purge.
- Refusing the restore: the covers do not distinguish this case from the ordinary refresh of a standby.
- Storing the number in the covers of the document: it needs no other shard, but changes the formats of the registry, the exports and the purge request.

## Cost

Reasoned, not measured: each such id takes two purges and two registry entries, and also needs a quorum of the shards of its
record and of the counter. The command keeps about 250 bytes for each re-created document of a backup.
On a shared machine, two orders of 200,000 ids were saved in 30 and 24 s, against 23 and 22 s with 0.3.0.
At 300 small orders per second, the median time to `saved` was 2.25 s and then 0.10 s while each order edited the counter, against 0.05 and 0.04 s without numbers.
The orders of one second therefore share one edit, which gave 0.61 and 0.04 s. In the first 10 s after a start, at 100 per second, it is 2.2 s against 0.15 s (one run each).

## Test

`RestoreContentTest.orderByIdAndPurgeApplyToAnEpochThatOnlyAnEarlierBackupKnows` and
`TimelinesTest.purgesAfterTheUpgradeOfTwoClustersDoNotCollide`. For the purges before 0.5.0: `purgesBeforeTheUpgradeOfTwoClustersDoNotCollide` and `RestoreTimelineTest.purgeAndCreationBeforeTheUpgradeOfTwoClustersAreAConflict`.
