# C375: a push modifier that reads `_attachments` stops RxDB's uploads and checks

**Found by** an independent test, run by a model.

**Symptom.** Each upload and each check threw, so purged records stayed on the device.

**Cause.** The helper called the modifier without `_attachments`, which RxDB always passes if the schema has attachments. It also computed a digest from the object that a modifier may change.

**Fix.** It passes an empty `_attachments` where it needs only the members, and copies the document before RxDB calls the modifier.

**Test.** `conformance/rxdb-purges.test.js`: "RxDB purges and uploads with a push modifier that requires and changes _attachments".

**Cost.** None.
