# D156: the RxDB helper removes a creation whose upload failed, if the id is then purged

**Found by** a review of the device model's exemptions, by a model.

**Symptom.** The upload of a creation fails without a response. Another client creates the same id, which is wholly purged before the device syncs again. A check removes the device's document without a report.

**Cause.** A whole purge leaves only a generation, so the server cannot tell whether it had stored the upload. The helper assumed that it had.

**Fix.** The helper keeps, withholds and reports the document, as that of PouchDB does. It removes it only if a pull, a push or a check has seen the upload on the server before the purge. `_purge_diff` no longer needs `purged_generation`.

That left a device that lost a response before an erasure with the record, and unconfirmed. The condition of [D377](D377-delayed-rxdb-creation-follows-purge.md) does not decide it:
the purge state changes in the same way whether the purged creation was the device's or another client's.

**Second fix.** The helper sends a random `_creation_token`. From feature level 7 the tree [inherits its hash](../tree-markers.md), the purge records it, and `_purge_diff` answers `purged_creation`. The helper then removes the document and its unsent edits.

**What remains.** The helper keeps and reports the document if the server stored no token: at level 6, or for a creation over the tombstone of a tree that has a root hash. It does the same with an edit of a document that was created before the helper first ran.

**Tests.** In `conformance/rxdb-purges.test.js`, "removes a purged upload without a response" and "removes an edit of a purged upload without a response, but not a later creation".
Two tests of the first fix now remove the token from their upload, and keep their assertions. `TreeMarkersTest` covers the server.

**Cost** (from the encodings). 5 bytes in each leaf of a document that the helper created, and about 12 at its purge.
