# N5: concurrent migrations with photos stall

**Found by** an independent test of the clients, run by a model.

**Symptom.** Six CouchDB pushes to one node stored nothing for minutes.

**Cause.** An upload got 503 for its buffers before its body was read, and CouchDB's replicator stalls after an early response.

**Fix.** An upload waits for its buffers. A multipart upload that fails in its handler or is shed is read to its end first, now also for a 503.

**Failed attempt.** The wait alone left 143 refusals: each upload then reserved its JSON part, which fails while others wait. The first block of that part now counts against the upload's buffers. That still stalled, because five waiting requests closed every transfer that paused for one second. With 5 s, three of three runs on a busy machine still stopped at 128 to 142 of 144 documents.

**Second cause.** The replicator opens all its uploads, and then relays each from its source. Samples of the sockets showed 108 uploads without a byte for about 8 s, and CouchDB's log showed that the node had closed them. An upload may now pause for 30 s, which is the replicator's own timeout.

**Cost.** A dead upload holds its buffers for 30 s while other writes wait for them. A waiting upload holds a request slot and a connection. An overloaded node receives each multipart upload that it refuses.

**Test.** `HttpOverloadTest.readsARefusedUploadToItsEnd`; `AttachmentRoutesTest.transferWaitsForItsBuffers` and `startedMultipartUploadNeedsNoFurtherMemory`, and `waitingTransfersDoNotShortenThePauseOfAnUpload`.
