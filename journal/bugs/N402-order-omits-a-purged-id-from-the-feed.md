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

**In 0.6.0.** While the database has a consumer, the submission [purges the ids without a revision](P37-stalled-order-retains-purged-ids.md) before its 202, so they are delivered although another node resumes the order.
Storing them in the request was tried first, and kept them beyond `erasure_deadline`. The check now requires every id of an order by ids, unless another order may have purged it: delivering that id would store it again.

**What remains.** If the accepting node fails or is unreachable during the submission, another node resumes the order without those ids. No removed revision is missed.
Purging them before the order is stored [was worse](D341-interrupted-submission-purges-without-order.md), and that file names what is left to try.
The expected failure is `FeedIdRetentionTest.expectedFailureInterruptedSubmissionDeliversIdsWithoutARevision`.

**Tests.** `PurgeFeedTest.resumedOrderDeliversIdsWithoutARevision`, `orderDeliversIdsThatWereAlreadyPurged` and `feedContinuesPastARepeatedOrderAndAReboot`.
