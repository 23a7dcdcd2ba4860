# Anti-entropy fetches a chunk as a document

**Found by** an independent test of client histories, run by a model.

**Symptom.** A node exited within seconds while clients purged documents and uploaded the same attachments again.

**Cause.** A page listed the state that an unsynced change had replaced, even if that was a chunk. The source stored the chunk again before the fetch, and the target parsed its bytes as attachment descriptors. Bytes that parse, such as leading zeros, would be stored without an owner, where no purge finds them (read from the code).

**Fix.** A page omits chunks, and a fetch returns the absent state for one. A copy that opens erases every chunk that has no owner, which removes those that 0.3.0 stored.

**Cost** (reasoned, not measured). One pass over the chunk keys in memory when a copy opens.

**Test.** `ChunkSyncTest`.
