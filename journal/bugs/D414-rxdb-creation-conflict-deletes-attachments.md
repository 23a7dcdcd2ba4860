# D414: an RxDB creation that wins a conflict deletes the other client's attachments

**Found by** an independent test, run by a model. The helper of 0.5.0 has it too.

**Symptom.** Two clients created one id. The conflict handler kept the local body, and the upload deleted the server's attachment without a report.

**Cause.** The upload of a creation inherits no attachment, because it may follow the device's own deletion. A handler that changed no member left the document a creation.

**Fix.** The record notes the creation that had a conflict, and its upload inherits the winner's attachments.

**Test.** `conformance/rxdb-purges.test.js`: "a creation of RxDB that wins a conflict retains the other client's attachments".

**Cost.** If the device deletes a document and creates it again while another client edits it, the former attachments stay, as they do with a merging handler.
