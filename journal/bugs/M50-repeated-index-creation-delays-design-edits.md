# M50: repeated `POST /_index` delayed other design edits

**Found by** an independent test, run by a model.

**Symptom.** Ten clients that repeated the creation of an existing index delayed a new validation by up to 10 s. The fix of X2 and X3 caused it.

**Cause.** Each such request submitted a fence, and a fence makes every `SetIndexes` of the database that is in flight start again.

**Fix.** A request that saves nothing fences each state of a design document once on each node (`PublishedRevisions`). Continuous writes of a design document still delay the edits of others; a fence for each document would need a new metadata format.

**Test.** `DesignFenceTest.confirmationSubmitsOneCommandForEachRevision` and `failedConfirmationIsNotCached`.

**Cost.** Up to 4,096 cache entries on each node.

**What remains to try.** From feature level 6, `SetIndexes` could compare and raise one of 256 versions, selected by a hash of the design document's id, and a fence could name that bucket. No property would then hold an id.
