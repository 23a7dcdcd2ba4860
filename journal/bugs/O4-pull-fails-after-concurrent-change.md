# An update of a document with an attachment aborted a PouchDB pull

**Found by** an independent test of the clients, run by a model.

**Symptom.** PouchDB reads a revision, and then its attachments with `?rev=`. An update between the two gave 404, and the pull failed.

**Cause.** Only leaves were readable.

**Fix.** The attachment of a superseded revision is served from a leaf that [verifiably inherited it](L10-stub-gets-other-bytes.md), unless that revision is purged.
An update that replaces or removes the attachment, or a purge, still gives 404, and PouchDB's next attempt succeeds.
The server cannot avoid that: any error of the download aborts the pull, and any success makes the device store the revision, with purged or invented bytes.
PouchDB also downloads an attachment that `_bulk_get` includes. The reproduction with a purge fails in the same way with CouchDB 3.3.1 as the server.

**Cost** (reasoned). A download with `?rev=` loads the document's full history.

**Test.** `InheritedAttachmentTest.supersededRevisionServesTheBytesThatALeafInheritedFromIt`.

The history checker of `faults` counted every such download as a read of an older revision. It now permits one only if an edit that can still be a leaf kept the stub.
That edit needs a known lineage of stubs to the requested revision, and no saved purge may have removed it. `PromiseTest` has a violating history for each condition.

**Still open.** The expected failure in `conformance/replication.test.js` purges a document before a pull reads its attachment.

**Review.** Another model [sees a fix](../documented-bugs.md#rejected-arguments) for a replaced or removed attachment, which is therefore open.
