# M50: repeated `POST /_index` delayed other design edits

**Found by** an independent test, run by a model.

**Symptom.** Ten clients that repeated the creation of an existing index delayed a new validation by up to 10 s. The fix of X2 and X3 caused it.

**Cause.** Each such request submitted a fence, and a fence makes every `SetIndexes` of the database that is in flight start again.

**Fix.** A request that saves nothing fences each state of a design document once on each node (`PublishedRevisions`).

**Test.** `DesignFenceTest.confirmationSubmitsOneCommandForEachRevision` and `failedConfirmationIsNotCached`.

**Cost.** Up to 4,096 cache entries on each node.

**Continuous writes** of one design document still delayed the edits of the others. From feature level 6, `SetIndexes` compares and raises one of 64 versions, which the keyed hash of the id selects (`IndexVersions`), so no property holds an id.
A fence names its buckets as a bit mask, so concurrent fences of one node still share a command. `DesignFenceTest.writesOfOneDesignDocumentDoNotRestartTheCommandOfAnother` and `concurrentWritesFenceEachOfTheirDocuments` test that.

With one bucket for each document, 1 of 64 pairs still delayed each other. A document now has four, as in a Bloom filter, and its command starts again only if all of them were raised.
That leaves 1 of 65,536 pairs. The first of those tests now selects two ids that share a bucket.

The cost is up to 64 small properties for each database.
