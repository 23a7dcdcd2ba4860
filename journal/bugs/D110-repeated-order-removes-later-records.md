# D110: the repetition of a released order removed records from after the release

**Found by** a reading of the code by a model, and shown on three processes. No release had it: the fix of [J3](K7-backup-before-an-erased-selector.md) caused it.

**Symptom.** After a restore without the former database had repeated a released selector order:

- `_purge_diff` answered `purged` for a valid record under the id of a target that a legal hold had once retained, so a helper removed it.
- The restore of a later backup silently omitted the records that were written after the release.
- Every new record of the patient got 403.

**Cause.** The repetition was a second rule with the same selector and deferred targets. Leaves are exempt only from the rule of the original, so every later record violated it.

**Fix.** The repetition's rule has no selector and no targets, so nothing that tests stored content can act on it. While it stands, the original grants no new exemption to a replicated revision,
which is the only write that can be a superseded match. Its id is derived from the original's, so a copy finds it without a new encoding (`RestoreRepetitions`).

| Rejected | Reason |
|---|---|
| No repetition | A device returns an erased revision |
| Marking each document with ancestors in the registry export | The export would grow with the database |

**What remains.** A PouchDB device's valid record from after the release looks exactly like a superseded match. It stays on the device as `refused`, and can be uploaded once the repetition is released.

**Cost.** The repetition needs feature level 6.

**Tests.** `LaterOrderRestoreTest.repeatedOrderKeepsTheRecordsThatFollowedTheRelease` and `releasedOrderStandsAgainAfterARestoreWithoutTheFormerDatabase`.
