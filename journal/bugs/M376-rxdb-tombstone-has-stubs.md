# M376: RxDB's deletion of a document with an unsent attachment is refused

**Found by** an independent test, run by a model.

**Symptom.** The deletion got `missing_stub`, so the document stayed on the server.

**Cause.** RxDB's tombstone retains its attachments without data, and the helper sent them as stubs.

**Fix.** A tombstone is sent without attachments.

**Test.** `conformance/rxdb-purges.test.js`: "RxDB uploads the deletion of a document with an unsent attachment".

**Cost.** None.
