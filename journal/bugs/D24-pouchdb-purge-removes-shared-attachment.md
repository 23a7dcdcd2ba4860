# D24: the PouchDB helper removed the attachment of a valid leaf

**Found by** an independent test, run by a model.

**Symptom.** After the purge of a conflict with the same scan, the device's own edit lost its attachment, and was never uploaded.

**Cause.** PouchDB 9 records only the last writer of an attachment, so its `purge` deleted bytes that other leaves used. It also cannot read the attachment of a revision that did not win when it was written, and a pull stores a conflict with the winner's bytes.

**Fix.** The helper removes leaves in one IndexedDB transaction of its own, and derives the attachments from the remaining leaves. It does the same after each write with attachments, and after a removal takes the attachments of the remaining leaves from the server. It reports a leaf whose bytes 0.5.0 removed.

**The first script was wrong.** It purged the server's only leaf, which purges the whole id: the server refused the device's edit before any helper ran, and must. The bug needs a second leaf that remains on the server. With one, the script fails on 0.5.0 and passes now.

**Test.** `conformance/pouchdb-purges.test.js`: "keeps and uploads the attachments of the remaining leaves".

**Cost.** One more transaction for each write with attachments.
