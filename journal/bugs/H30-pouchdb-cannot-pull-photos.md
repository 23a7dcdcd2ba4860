# H30: PouchDB cannot pull 100 photos

**Found by** an independent test of the clients, run by a model.

**Symptom.** About 60 downloads of each attempt got 503, and PouchDB discards a batch after one failure.

**Cause.** A download reserved its buffers without waiting.

**Fix.** The response waits for its buffers, after the handler has dropped the document. Each batch still checks for a purge and for the right to read.

**Rejected.** The usual wait of 10 s would fail the same batch on a slow link.

**Cost.** A waiting download holds a request slot and a connection.

**Test.** `AttachmentRoutesTest.transferWaitsForItsBuffers`.
