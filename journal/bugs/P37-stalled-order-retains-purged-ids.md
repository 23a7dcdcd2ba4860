# A stalled order kept purged ids on disk beyond `erasure_deadline`

**Found by** a model that compared the documents with each other, and shown in the simulator.

**Symptom.** An order had purged one id, and waited for the purge of another. Its stored request held both for as long as it waited.

**Cause.** The request is purged only at `saved`. Removing ids from it earlier is a write, and an order usually stalls because a quorum is missing. So the request must not have them at all.

| Text in the request | Fix |
|---|---|
| The id of a stored document | The request has only its key. Each copy takes the id for its purge record from the document |
| An id without a revision, which no copy can supply to the purge feed | If the database has a consumer, the submission logs the id from memory, before it stores the request. Only that purge record holds it, as long as a checkpoint needs it |
| An equality in a `leaves_only` selector | From feature level 6 it is hashed, as in a legal hold (`PartlyHashedSelectors`) |

The first version purged those ids before it stored the order, which [could purge a document without a receipt](D341-interrupted-submission-purges-without-order.md).

**Withdrawn.** Twice the guarantee got an exception instead: for the list of every unfinished order, and during the development of 0.6.0 for the [ids of the feed](N402-order-omits-a-purged-id-from-the-feed.md).

**What remains.** The exception of 0.5.0 for the selector of an unfinished `leaves_only` order still applies to:

- A range or pattern that names an id. No fix exists: every copy must evaluate it until the order is applied, and whoever can evaluate a range finds its bound by bisection.
  Encrypting it hides nothing while the key is on the same disks. Keeping it only in memory would lose an accepted order in a restart, and cancelling a stalled order is a write, which lacks the same quorum.
- An equality that shares an `$or`, `$not` or `$elemMatch` with one, or a selector whose hashes would [add over 12 MiB](C340-large-leaves-only-order-stops-nodes.md) across all shards. Not tried: hashing single operands.
- A database with a standby. Its peer may run 0.5.0, where a promotion would resume the order, match nothing and sign `erased`. The link does not know the peer's release, so this can end with the support of 0.5.0.

Receipts [wait for such orders](N37-later-order-holds-id.md).

**Cost** (reasoned). A `leaves_only` scan hashes the members that its equalities read.

**Tests.** `FeedIdRetentionTest.stalledOrderRetainsNoIdThatItsConsumerHasCommitted`, the `stalled` tests of `OrderEvidenceTest`, and the `partlyHashed` tests of `RuleSetTest`.
The remainder is `OrderEvidenceTest.expectedFailureStalledLeavesOnlyOrderRetainsNoPurgedIdInARange`.
