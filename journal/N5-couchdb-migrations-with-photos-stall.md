# N5: concurrent migrations with photos stall

**Found by** an independent test of the clients, run by a model.

**Symptom.** Six CouchDB pushes to one node stored nothing for minutes.

**Cause.** An upload got 503 for its buffers before its body was read, and CouchDB's replicator stalls after an early response.

**Fix.** An upload waits for its buffers. A multipart upload that fails in its handler or is shed is read to its end first, now also for a 503.

**Failed attempt.** The wait alone left 143 refusals: each upload then reserved its JSON part, which fails while others wait. The first block of that part now counts against the upload's buffers. That still stalled, because five waiting requests closed every transfer that paused for one second. A transfer may now pause for 5 s, however many wait.

**Cost.** A waiting upload holds a request slot and a connection. An overloaded node receives each multipart upload that it refuses.

**Test.** `HttpOverloadTest.readsARefusedUploadToItsEnd`; `AttachmentRoutesTest.transferWaitsForItsBuffers` and `startedMultipartUploadNeedsNoFurtherMemory`, and `waitingTransfersDoNotShortenThePauseOfAnUpload`.

**Remains.** With all these changes, on a busy machine, the pushes still stopped at 141 of 144 documents in two of three runs. The cause was not traced.
