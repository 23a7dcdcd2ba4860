# D372: RxDB undoes the removal of an attachment

**Found by** an independent test, run by a model.

**Symptom.** After a lost response or `replication.remove()`, a removed attachment stayed on the server, and returned with the next pull.

**Cause.** That of [D370](D370-rxdb-deletes-foreign-attachment.md): the replication state preceded the attachment, or was absent.

**Fix.** The same.

**Test.** `conformance/rxdb-purges.test.js`: "RxDB uploads the removal of an attachment after a lost response", and after a reset checkpoint.

**Cost.** None.

## With a pull modifier that omits attachments

**Symptom.** The removal of an attachment that the device had uploaded was ignored after another client's edit. A random load of 360 histories showed it in 2 of the 120 with such a modifier.

**Cause.** A base that comes from a download has no attachments in its local form, so the device seemed never to have held that one.

**Fix.** The record carries the held attachments to such a base while the server's digest stays the same. That ends with the next upload, or when the server's revision replaces the document, as when it wins a conflict.
A document that equals its base is uploaded if it has such a removal. Adding an attachment again cancels its removal.

**Test.** "after a conflict, RxDB removes an attachment that it has uploaded and its pull modifier omits". "RxDB retains an attachment that its pull modifier omits" shows the limits of a removal.
