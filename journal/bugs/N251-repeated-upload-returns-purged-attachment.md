# N251: a repeated multipart upload wrote a purged attachment to disk again

**Found by** an independent test of operations on real processes, run by a model.

**Symptom.** A superseded revision was purged. A multipart `PUT` of it with `new_edits=false` got 201, and all three logs held its attachment for 10 minutes.

**Cause.** The revision is in the history of a leaf, so the write has no effect. The multipart path stored its parts all the same, unlike the JSON path.

**Fix.** It reads and discards the parts of a revision that the document already has. The answer stays 201, as for JSON.

**Cost.** Such parts are no longer validated. If the revision leaves the history during the upload, the write is refused.

**Test.** `AttachmentRoutesTest.multipartRepeatOfASupersededRevisionStoresNoChunk`.
