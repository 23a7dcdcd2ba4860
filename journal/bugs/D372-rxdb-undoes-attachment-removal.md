# D372: RxDB undoes the removal of an attachment

**Found by** an independent test, run by a model.

**Symptom.** After a lost response or `replication.remove()`, a removed attachment stayed on the server, and returned with the next pull.

**Cause.** That of [D370](D370-rxdb-deletes-foreign-attachment.md): the replication state preceded the attachment, or was absent.

**Fix.** The same.

**Test.** `conformance/rxdb-purges.test.js`: "RxDB uploads the removal of an attachment after a lost response", and after a reset checkpoint.

**Cost.** None.

**Open.** If the pull modifier omits attachments, a base that comes from a download has none in its local form. The removal of an attachment that the device has uploaded is then ignored, as after a conflict, and the server keeps it.
A random load of 360 histories showed it in 2 of the 120 with such a modifier, and in no other. The test "RxDB removes an attachment that it has uploaded and its pull modifier omits" is expected to fail.

What remains to try is to carry the held attachments from one base to the next, and to end each removal with the upload that contains it. Without that end, it would delete an equal attachment that another client adds later.
