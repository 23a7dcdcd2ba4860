# L23: request bodies were stored truncated

**Found by** an independent test of the clients, run by a model.

**Symptom.** A multipart part that contained a line feed and the closing delimiter, and a gzip body with a damaged second member, were stored in part, with 201. Also, a JSON body could contradict its `Content-MD5`, a small upload survived an overlapping purge, a non-ASCII content type was refused, and an invalid member name failed a whole replication batch.

**Cause.** mime4j accepts a delimiter after a bare line feed, and `GZIPInputStream` ignores whatever follows a valid member. Only streamed bodies were hashed, only stored chunks were compared with the covers, response headers were ASCII, and skipping an invalid document decoded its names.

**Fix.** A delimiter in the epilogue and bytes after the last gzip member get 400. Buffered bodies are hashed too. An upload compares the covers once more after its last byte. Headers are sent as UTF-8. An invalid name is skipped.

**Cost** (reasoned, not measured). One more quorum read for each streamed upload. Gzip data with trailing padding is refused.

**Test.** Six tests of `AttachmentRoutesTest`, from `jsonBodyMustMatchItsContentMd5` to `purgeThatNoChunkDetectsFailsTheUpload`.
