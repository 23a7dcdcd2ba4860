# A stalled order kept purged ids on disk beyond `erasure_deadline`

**Found by** a model that compared the documents with each other, and shown in the simulator.

**Symptom.** An order had purged one id, and waited for the purge of another. Its stored list held both for as long as it waited.

**Cause.** The list is purged only at `saved`.

**First response, withdrawn.** The guarantee exempted the list of every unfinished order.

**Fix.** For a document that exists, the order stores only its key. A resumed order purges by key, and each copy takes the id for its purge record from the document.
A purge by key drops the indexes of the design document whose id has that key.
Removing purged ids from the list was rejected: that is a write, and an order usually stalls because a quorum is missing.

**What remains.** The guarantee still has two exceptions:

- A selector must stay readable until its scan ends, and may name an id.
- No copy has an id that was already purged, and the purge feed must deliver it again. The order is a new write of that id.

Two fixes of the second were examined, and not built. Storing only the key loses that delivery if the coordinator fails. Purging such ids before the order is stored
would delay the 202 of a repeated large order by all its purges, and could purge a concurrent re-creation without any receipt.

**Cost** (reasoned, not measured). A target takes about 50 bytes, whatever its id. If an order is resumed after another request purged its target, the feed delivers the id only for that purge.

**Tests.** `OrderEvidenceTest.stalledOrderRetainsNoIdThatItHasPurged`, `stalledOrderRetainsNoIdOfAPurgedDesignDocument` and `resumedOrderPurgesByKeyAndLogsTheId`.
Each exception is an expected failure: `stalledOrderRetainsNoPurgedIdInItsSelector` and `stalledOrderRetainsNoIdThatWasAlreadyPurged`.
