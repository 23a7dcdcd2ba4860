# The purge helpers record what the server has seen

**Problem.** Independent tests, run by models, found some twenty bugs in the helpers of 0.5.0. Most had one cause: a helper inferred from its store's internal state whether the server had held a document, and which revision.
The contract is now: remove only what the server proves purged, upload nothing purged, report the rest, and confirm a check only if nothing is undecided.

## RxDB

| Where the server's revision is recorded | Verdict |
|---|---|
| In the replication state | `replication.remove()` deletes it |
| In the document's `_meta` | Recording an upload would give the document a new local revision, so the application's next `patch` gets 409 |
| In a storage with a schema of its own | RxDB's schema migration throws for a connected storage of another kind, and an unconnected one outlives the collection |
| In a connected storage with the schema of a replication state, as checkpoints | Built. RxDB migrates and removes it |

RxDB may skip a pulled document, so a download is recorded first as a candidate with the digest of its content. It becomes the *base* once the collection or the replication state has that digest.
An upload is recorded before it is sent, with the id's `purge_state`. After a lost response, the same content on the server identifies it, and a changed state without a proof withholds the document.

Filtering the responses of RxDB's push handler corrupted its state, and could not keep a purged edit from the conflict handler. The helper now has its own handler, and drops the state writes of unsent documents.

A document from before the records gets its base from the server's winner if the contents are equal. Otherwise it is removed if its id is wholly purged, and else withheld if an edit of it could return purged content.

## PouchDB

Its `purge` needs several transactions, deletes shared attachments, leaves the deleted flag stale, and hangs beside a second one. Repairs around it were not crash-safe, so the helper edits the adapter's record in one transaction.
A marker in that transaction makes the next check finish the views and fetch the server's leaves. The cost is a dependence on the record format of PouchDB 9, and on three private methods.

## What the model test found

`conformance/device-model.test.js` runs both helpers in Chromium through edits, conflicts, refusals, purges, orders, lost responses, interrupted checks, reset checkpoints and a restore. In the first version of the rewrite it found:

- A base that was only derived from the replication state, after a conflict or a replacement. A reset checkpoint then returned a purged record, or removed a valid edit, in 6 of 200 RxDB histories.
- Purged content in the replication state of a document that was created again.
- View rows that stayed if the remaining winner had generation 1.
- A push that never ended for the attachment of a losing revision.

Afterwards 300 histories of each store passed. CI runs 8 of each. The model does not overlap a local edit with a check, and does not kill the browser.

## What a test of the rewrite found

An independent test, run by a model, found seven more bugs. They are C70, C71, D70 to D72, M70 and R70.

A second one found eleven. They had three causes:

| Cause | Bugs | Now |
|---|---|---|
| A creation, and the outcome of an upload, were still inferred | D150 to D153, D155 | Recorded with the write, and from the server's answer |
| A resend was an update with the local form | D71, D154, M150 | A replication of the lost revision |
| Copies were cleaned only when the helper removed the document | R70, R150 to R152 | Tested at each check |

The model had excused two of them: it allowed the removal of a creation over a tombstone, and of any write that was sent before a purge of its id. It also allowed at any time what only a restore justifies.
Those exemptions are gone, the last one with D156.
A second set of histories adds reverted and stale edits, repeated creations, failed uploads and changed views.

A third test found five:

| Cause | Bugs | Now |
|---|---|---|
| A resend claimed a history whose content the device lacked | D230 | The exact revision, or a report |
| A pull and an upload could be stored in either order | D231 | The ancestry decides |
| A write from before the records counted as an edit | D232 | Only with evidence |

Further seeds of the model then found D233, a pull that was recorded only after its write.

A fourth test found three, and its leads and a reading of the code two more:

| Cause | Bugs | Now |
|---|---|---|
| A check could change the record between the arrival of a pull and its write | D320, Q322 | One lock orders the write of a pull and a replacement. A check discards only the downloads that precede its read of the winner, and stores the others |
| The digest covered less than the collection stores | D321, R323 | It covers attachments, and the record has the members of a tombstone |
| A push relied on a record that another replication had changed | D324 | It reads the record again after the winner, and the ancestry decides the base |

A third set of histories overlaps checks with pulls, and edits attachments. It found R326. Without the fixes, 7 of its 8 RxDB histories fail, with the symptoms of D320, D321 and Q322. With them, 48 of each store passed.
PouchDB passed without a change: a revision and its history are one write, and its hash covers the attachments.

A nondeterministic push modifier keeps a device from rebuilding a lost revision, which it reports.

In about 1 of 150 RxDB histories outside CI's seeds, such as seed 153, the model reported an unsent deletion as lost that met a tombstone on the server. The model was wrong: the document is deleted, and RxDB's own push handler sends no such deletion either.
The model now accepts that only after a complete sync that began with no live leaf on the server.

In 1 of 6 loads of two live devices on four shared documents, one device ended with an older revision than its own last upload. That fits D231, but the load was not repeated.
