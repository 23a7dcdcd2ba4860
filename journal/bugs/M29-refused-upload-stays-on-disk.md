# M29: an upload that gets 403 from a legal hold, or 400 for its digest, stays in the files

**Found by** an independent test on real processes, run by a model.

**Symptom.** The bytes of such an upload were in the log of every node until their chunks expired, 10 minutes later.

**Cause.** The chunks were stored before either check.

**Fix.** The holds are tested before the first chunk. An upload with `Content-MD5` waits in the coordinator's spool until its body is complete, as in a database with a selector order.

**Cost.** Such an upload is written to the spool and read again. An upload without that header whose write is refused only after its chunks, such as by a concurrent edit, still leaves them for 10 minutes.

**Test.** `AttachmentErasureTest.onlyAnUploadWithTheRightDigestReachesTheFiles`.
