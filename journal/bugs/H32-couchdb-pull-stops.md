# H32: CouchDB's replicator stops pulling

**Found by** an independent test of the clients, run by a model.

**Symptom.** A job never finished if the only attachment of a document was empty. A job of `_replicate` ended if a document was purged between its change and its read.

**Cause.** The replicator hangs on a document whose parts are all empty, and ends its job at a `missing` revision. It does both with a CouchDB source too.

**Fix.** A document whose attachments are all empty is sent as JSON. **The purge case is open.** `_bulk_get?attachments=false` now also returns stubs for an element with `atts_since`, as CouchDB does (U12).

**Rejected.** Omitting the purged revision from `open_revs` made the first reproduction pass, because other workers delivered later documents. A one-shot job showed that the worker hangs on a multipart body without parts, so the change was undone. The replicator's worker accepts only a document, which the server must not send or invent.

**No other response exists.** In the replicator's source, a part of `open_revs` is a document, or an error, which always counts as `missing` and ends the job when it repeats.
Any other part or status fails the request, which ends the job after its retries.

The reproduction with a purge ends the job with CouchDB 3.3.1 as the source too.

**Cost.** None.

**Test.** `conformance/couchdb.test.js`: a pull completes with an empty attachment. Its expected failure shows the purge.
