# P83: a JSON write whose body ends after a purge creates the document (open)

**Found by** an independent test of uploads on real processes, run by a model.

**Symptom.** A JSON `PUT` with an attachment and no revision stalled across an order by ids, and got 201. A streamed upload gets 503.
No purged revision returns: with the same stall, an update gets 409 and a replicated child gets 403.

**Cause.** A JSON write first reads its document when its body is complete, so it counts as a creation that follows the purge.

**Examined, and not built.** A streamed upload compares the document's covers before and after its body. For a JSON `PUT`, that adds a quorum read before the body,
and `POST` and `_bulk_docs` have no id until then. A fix for those needs a fence for each purge, as a selector order has.

**Test.** `StalledUploadTest.jsonUploadThatOverlapsAPurgeCreatesNoDocument` is expected to fail.
