# A waiting upload creates a match after a selector order is `erased`

**Found by** an independent test of the fixes for uploads, run by a model.

**Symptom.** A multipart `PUT` of a new id starts before a selector order that it matches, and waits for buffers or for the client's last bytes. After the receipt is `erased`, it gets 201, and the document is served.

**Cause.** `UploadStream.readBody` compares only covers, and a selector order adds none for an id that does not exist. The check for late writes takes its start time and fence number in `DocumentCoordinator.createFence`, after the body.

**Open.** Both must be taken when the request arrives, and passed through each `DocumentService`. That was not attempted. Failing every upload that overlaps any selector order was rejected, because it refuses unrelated documents.

**Test** (expected to fail). `StalledUploadTest`.
