# G3: RxDB wrote an erased record back, and now repeats the refused write

**Found by** independent tests with an unmodified RxDB 17, run by models.

**Symptom on 0.4.0.** RxDB sends an edit of a missing document as a creation, so the server stored the erased record again.

**Fix.** An order stands until its release, and refuses that creation with 403.

**Remains.** RxDB takes the `forbidden` row for a failed push, and repeats its batch without a limit. An edit of another patient never reached the server.
Within 2 s of the release, the repeated write stored the record as a new revision. PouchDB skips a refused revision instead.

A `fetch` that removes the `forbidden` rows prevented both. A later edit on the device still stored the record after the release.

A `conflict` row [failed](#a-conflict-row). The [purge helper](../purges-on-devices.md) removes the cause instead, for applications that use it.

**Test.** `conformance/` checks the refusal with PouchDB. `devices.test.js` runs RxDB with the helper.

## The release in 0.6.0

**Fix.** A release gets 409, unless confirmed, while the order has an unconfirmed device, or a client repeats a refused write (`ReleaseGuard`). Each copy counts its last 256 refused updates in memory.

A recent refusal alone would refuse the ordinary sequence of a 403, a release and a retry. So the request waits up to 7 s for a write that was refused twice, and fails only if that write comes again.

**No fix exists** for an unregistered offline device, or after a plain `_purge`: the request equals a valid creation. A client that has been refused only once, or repeats less often than every 7 s, may be missed.

**Test.** `devices.test.js`: "a release needs a confirmation …", "a release is refused while an unmodified RxDB repeats a refused write".

## A conflict row

A review by another model proposed it for the repetition. A `fetch` between RxDB 17.8 and a cluster changed the row of each repeated refusal to `conflict`, so the first refusal stayed `forbidden`.
With a `retryTime` of 500 ms, the device wrote a match of a selector order, then another document, and after a release without `confirm` it edited the match.

| Row | Conflict handler | Other document | Uploads in 4.5 s | Refused write | Release | Erased record |
|---|---|---|---|---|---|---|
| `forbidden` | Either | Not stored | 9 | Fails | 409 | Stays gone |
| `conflict` | Default | Stored | 3 | **Counts as sent** | **200** | **Returns** |
| `conflict` | Device wins, and the server has one refused document | Stored | **352** | **Counts as sent** | 409 | Stays gone |

RxDB takes a conflict without a server document for a success. Its repetition is also the only sign by which a release detects that device. So the row trades a blocked upload for the return of an erased record, and was not built into the server. The repetition is open.
