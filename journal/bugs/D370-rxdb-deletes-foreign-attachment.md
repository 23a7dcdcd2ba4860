# D370: after a conflict, RxDB deletes another client's attachment

**Found by** an independent test, run by a model.

**Symptom.** The device edited a member offline, and another client added an attachment. A conflict handler that kept the local attachments made the upload delete it. This was a regression of [D321](D321-rxdb-drops-attachment-edit.md), and in no release.

**Cause.** The helper took an attachment that was in RxDB's replication state, and not in the document, for removed. After a conflict that state is the server's document.

**Fix.** The application's write records each removal in `_meta.purgedbRemovals`, and the base records the local and the server's digest of each attachment. An upload deletes an attachment only if both show that the device held and removed that content.
A conflict marks the removals whose attachment another client has written as obsolete, before RxDB replaces the base. All three use the hash of the name, so no name outlives its attachment.
The base alone was not enough: a handler or a pull modifier can omit an attachment that the application never removed.

**Test.** `conformance/rxdb-purges.test.js`: "after a conflict, RxDB removes only the attachments that it has held".

**Cost.** A conflict handler cannot delete an attachment from the server. Each record has two digests for each attachment.
