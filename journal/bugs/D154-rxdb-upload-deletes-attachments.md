# D154: an upload of RxDB deletes attachments on the server

**Found by** an independent test, run by a model.

**Symptom.** After a restore, the resend of an unedited document removed its attachments, and the members that a pull modifier drops. An edit by the user removed the attachments too, as without the helper.

**Cause.** The upload replaced the winner with the local form.

**Fix.** An edit carries the stubs of the winner. A resend takes from the winner what the local form omits, if that gives the lost revision; see [D71](D71-rxdb-resend-replaces-newer-edit.md).

**Test.** `conformance/rxdb-purges.test.js`.

**Cost.** None since [D370](D370-rxdb-deletes-foreign-attachment.md), which records the removals.
