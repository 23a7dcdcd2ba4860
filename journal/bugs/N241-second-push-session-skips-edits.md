# N241: a second push session keeps a position from before a restore

**Found by** an independent test of the fix for [N240](N240-live-push-skips-edits-after-restore.md), run by a model.

**Symptom.** A device never resent a removed document if it ran two live pushes during the restore, or lost the response to its next session's first checkpoint.

**Cause.** Any checkpoint with two sessions counted, and its history still named the first.

**Fix.** The stored history prefixes the id of an unverified session, so that it matches none on the device. If that session writes again, all others become unverified too.

The stored history also keeps the unverified position. A further session counts only if its first write is below it, as that of a session that starts at 0 is, or if it is the fifth.
The first write of a checkpoint never counts, because its history may come from the replaced database.

**Remains.** A second session from before the restore counts if it lags behind the first or its source is a server, and the first writes no checkpoint after it. Its write equals that of a new session whose first batch ends at that position.

**Cost** (reasoned, not measured). A device with concurrent pushes may compare its documents once more. A device whose documents fit one batch compares them in four sessions after the first write.

**Tests.** `LocalDocumentsTest`, with an expected failure.

## Replaced in 0.5.0

The three fixes guessed from a checkpoint's body whether its session began before the restore, and the last case has no such evidence.
PouchDB 9 reads the `uuid` of `GET /` once for each session and derives the checkpoint id from it. A restore now changes that `uuid`
(`ServerUuid`), so an older session writes a checkpoint that no later one reads. Checkpoints are stored unchanged again.

- The `uuid` changes once, after no node serves the replaced database. A second change at the switch was planned, but the sessions that start between the two are those that the last change invalidates anyway.
- The plan missed anonymous clients of a public database, which get 401 for `GET /`. PouchDB parses that body too, so it holds the `uuid`.
- **Cost** (reasoned). The `uuid` is server-wide, so the devices of all databases compare their revisions once after any restore. A proxy that hides `GET /` defeats the fix, and the server cannot
  make up for it: PouchDB then derives the checkpoint id from the URL alone, and a checkpoint of a session from before the restore equals one of a new session.

**Test.** `conformance/replication.test.js` runs two live pushes of a real PouchDB across `restore --replace`.
