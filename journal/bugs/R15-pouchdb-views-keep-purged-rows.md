# R15: PouchDB's views kept purged rows

**Found by** an independent test, run by a model.

**Symptom.** A view that was queried during a check returned purged rows for good. Without an overlap, its database kept their keys and values (R16), and `_local/purges` their ids (J19).

**Cause.** A view update skips the purges that are logged while it runs, deletes a row by a tombstone whose id is the key, and assumes that a winner of generation 1 has no former rows.

**Fix.** Queries share a Web Lock, which a check takes alone. It then deletes the rows of removed documents, updates the views, removes their tombstones, and blanks the ids in the log. That also repairs what 0.5.0 left.

Destroying the view databases was rejected, because by PouchDB's source another tab cannot reopen them.

**Test.** `conformance/pouchdb-purges.test.js`: "retains no purged id or key in its views and its log of purges", "purges a view whose update has read the document".

**Cost.** Each check updates and reads every view. On an insecure origin, which has no locks, a row of a removed document that an overlapping query writes stays until the next check.
