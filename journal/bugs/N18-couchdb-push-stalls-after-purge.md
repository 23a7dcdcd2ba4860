# N18: a purge during an upload stalls a CouchDB push

**Found by** an independent test of the clients, run by a model.

**Symptom.** The job never completed, and counted no failure.

**Cause.** The 503 was sent before the body was read, which stalls CouchDB's replicator.

**Fix.** The same as for N5: every refusal from the handler first reads the body to its end.

**Cost.** A refused upload is still transferred.

**Test.** `AttachmentRoutesTest.failedMultipartUploadIsReadToItsEnd`.
