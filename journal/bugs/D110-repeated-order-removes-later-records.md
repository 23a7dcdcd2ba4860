# D110: the repetition of a released order removed records from after the release

**Found by** a reading of the code by a model, and shown on three processes. No release had it: the fix of [J3](K7-backup-before-an-erased-selector.md) caused it.

**Symptom.** After a restore without the former database had repeated a released selector order:

- `_purge_diff` answered `purged` for a valid record under the id of a target that a legal hold had once retained, so a helper removed it.
- The restore of a later backup silently omitted the records that were written after the release.
- Every new record of the patient got 403.

**Cause.** The repetition was a second rule with the same selector and deferred targets. Leaves are exempt only from the rule of the original, so every later record violated it.

**Fix.** The repetition's rule has no selector and no targets, so nothing that tests stored content can act on it. While it stands, the original grants no new exemption to a replicated revision,
which is the only write that can be a superseded match. Its id is derived from the original's, so a copy finds it without a new encoding (`RestoreRepetitions`).

The repetition still refused a PouchDB device's valid records from after the release, which look like superseded matches. And it did nothing for an order that was released only after the restore, so a device could store a superseded match of that one.

**Second fix.** The newest source supplies the [discarded history](../discarded-history.md), as a replaced database does, and its orders are not repeated (`RestoreSource`).
A registry export marks the leaves of every edited document, a later backup holds them, and a repository has the versions that changed since the restored backup.
After the documents, the restore stores the markers of those leaves that the backup lacks, [unless every selector order preceded that backup](D380-markers-apply-to-earlier-orders.md).

| Rejected, on paper | Reason |
|---|---|
| No repetition, and no markers | A device returns an erased revision |
| Hashes of only the superseded matches | Compaction has removed most superseded bodies before an order runs, so nothing can test them. Every edited document may have had one |
| Markers only for released orders | A standing order can be released after the restore |
| Markers only for the changes since the last backup | A cluster does not know which backup will be restored |

**What remains.** An export from before feature level 6 has no markers, and neither has a damaged repository. The order is then repeated, until its next release.

**Cost.** Registry exports of feature level 6 have format version 6, which 0.5.0 does not read. With a selector order, an export reads every document.
For 200,000 edited documents of 500 bytes on three nodes of a shared machine, it took 3.4, 3.5 and 3.6 s and 9 MB, against 1.6 to 2.4 s and 101 bytes without an order. A backup took 3.7 s and 101 MB.
The restore reads the newer source a second time, and the staging database once for each marked document.

**Tests.** `LaterOrderRestoreTest.restoreWithoutTheFormerDatabaseRefusesOnlyTheSupersededMatches`. With an export of version 5: `repeatedOrderKeepsTheRecordsThatFollowedTheRelease` and `releasedOrderStandsAgainAfterARestoreWithoutTheFormerDatabase`.
