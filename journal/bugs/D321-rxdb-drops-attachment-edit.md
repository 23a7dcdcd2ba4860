# D321: the RxDB helper takes an edit of only an attachment for stored

**Found by** an independent test, run by a model.

**Symptom.** After `putAttachment`, the helper sent and reported nothing. The next pull deleted the only instance of the attachment.

**Cause.** The digest of a local document omitted its attachments. For the same reason a removed attachment stayed on the server, and the replacement of a purged revision had no attachments.

**Fix.** If the schema has attachments, the digest covers them. [D373](D373-rxdb-matches-upload-by-length.md) describes how an upload without a response is recognized,
and [D370](D370-rxdb-deletes-foreign-attachment.md) which attachments an edit deletes. A replacement stores those that the pull modifier supplies.

**Test.** `conformance/rxdb-purges.test.js`, and the step `addScan` of the device model.

**Cost.** None. As without the helper, the upload needs a push modifier that encodes the data. Without one, the write is kept and reported.
