# C5: A stalled upload hangs `repository backup`

**Found by** an independent test, run by a model.

**Symptom.** The command waited without a limit, and held the lock.

**Cause.** A socket has no write timeout.

**Fix.** An upload is aborted after a minute and repeated with twice the timeout, up to 16 minutes. The client is now Apache's, which closes the socket under a blocked TLS write.

**Cost.** A link on which an upload takes over a minute repeats the first uploads of each command.

**Tests.** `S3StoreTest.stalledUploadIsRepeated`.
