# N402: an order omits an already purged id from the purge feed

**Found by** `bin/scenario faults --rounds=1 --seed=21 --rewrites --moves --overlaps`: 3 reports in 538,014 requests.

**Symptom.** An order named a document that an earlier order had wholly purged, and the feed did not deliver its id again. No removed revision was missed.

**Cause.** Orders store only keys, and a copy knows an id only while it has a leaf. The accepting node keeps the unknown ids in memory, but not the purged ones. A node that resumes the order has neither.

**Failed attempt.** Passing every id delivered it, but wrote an erased id into new purge records, so `OrderEvidenceTest.orderIsErasedUnderAStreamOfOrdersWithItsId` failed.

**Fix.** An order passes the id of a purged document unless its covers name an earlier order, whose receipt takes precedence. A consumer has had that id since its last revision.
A resumed order has no ids, so it omits those without a revision too. The feed's contract excludes both cases.
If another purge may have removed the last saved revision, the history check requires of an order only a delivery after that revision. The check of `_purge` is unchanged.
The first version of that exemption ignored which revision the other purge covered; an independent review by a model found it. Revisions that only a read confirmed, or that were saved during the order, are not checked.

**The 410.** Such a record had an id on no copy, so a consumer read all three, and got 410 if one had rebooted: 8 of 8 seeds. The proposal now gives the record a hidden id,
which the feed skips. Two copies agreed that there was no leaf, so every saved revision has an earlier record.

**In 0.6.0.** While the database has a consumer, the submission logs the ids without a revision before it stores the order (`FeedIdLogger`). So every stored order has delivered them, whichever node resumes it.
Each record purges an unused key in the shard of its id. It changes no document, and the order's audit covers it. Release 0.5.0 applies such a purge too, because an edit names its key.
The check requires every id of an order by ids, unless another order may have purged it: delivering that id would store it again.

| Earlier attempt | Result |
|---|---|
| The ids in the request | They outlasted `erasure_deadline` in a [stalled order](P37-stalled-order-retains-purged-ids.md) |
| Purging the ids before the order is stored | [A purge without a receipt](D341-interrupted-submission-purges-without-order.md) |
| Purging them between the storage of the order and its 202 | A node that failed in between omitted them |

**Cost** (reasoned). With a consumer, each id without a revision takes one more read and purge, and one more entry in the registry. The feed may deliver the ids of a submission that failed.
The read omits an id that another order has purged since the plan, but not one that it purges between that read and the record.

**Tests.** `FeedIdRetentionTest.submissionThatIsInterruptedOnceItsOrderIsStoredDeliversIdsWithoutARevision` and `submissionOmitsAnIdThatAnotherOrderPurgedAfterItsPlan`;
`PurgeFeedTest.resumedOrderDeliversIdsWithoutARevision`, `orderDeliversIdsThatWereAlreadyPurged` and `feedContinuesPastARepeatedOrderAndAReboot`.
