# N402: an order omits an already purged id from the purge feed

**Found by** `bin/scenario faults --rounds=1 --seed=21 --rewrites --moves --overlaps`: 3 reports in 538,014 requests.

**Symptom.** An order named a document that an earlier order had wholly purged, and the feed did not deliver its id again. No removed revision was missed.

**Cause.** Orders store only keys, and a copy knows an id only while it has a leaf. The accepting node keeps the unknown ids in memory, but not the purged ones. A node that resumes the order has neither.

**Failed attempt.** Passing every id delivered it, but wrote an erased id into new purge records, so `OrderEvidenceTest.orderIsErasedUnderAStreamOfOrdersWithItsId` failed.

**Decision.** The receipt's promise takes precedence, and the feed's contract excludes an id that had no revision to remove. This narrows the contract, and is no fix.
If another purge may have removed the last saved revision, the history check requires of an order only a delivery after that revision. The check of `_purge` is unchanged.
The first version of that exemption ignored which revision the other purge covered; an independent review by a model found it. Revisions that only a read confirmed, or that were saved during the order, are not checked.

**Cost** (reasoned, not measured). Such a record has an id on no copy. A consumer then reads all three, and gets 410 if one has meanwhile rebooted or moved. A record that says that it removed nothing would avoid that.

**Test.** `PurgeFeedTest.feedContinuesPastAnOrderForIdsThatWereAlreadyPurged`.
