# A descending feed omits updated documents

**Found by** an independent test of feeds and queries, run by a model.

**Symptom.** About 280 of 300 documents that were updated during the response had no row.

**Cause.** An update moves its key above the position of a downward scan.

**Fix.** When the scan of a shard reaches 0, a `Sweep` lists the changes above its starting head. A sweep ends however fast the copy changes.

**Cost** (reasoned, not measured). A document that is updated after its row gets a second row.

**Test.** `ChangeFeedTest.descendingFeedListsDocumentsThatAreUpdatedMeanwhile`.
