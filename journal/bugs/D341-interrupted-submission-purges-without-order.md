# D341: an interrupted submission purges a document without an order

**Found by** an independent test, run by a model, during the development of 0.6.0.

**Symptom.** A database had a purge consumer. A client created one of an order's ids during the submission, and the accepting node was killed. The document was purged, and no order was ever listed. Ids that never existed were `purged` too.

**Cause.** The fix of [P37](P37-stalled-order-retains-purged-ids.md) purged the ids without a revision before it stored the order.

**Fix.** No id is purged before the order is stored. At first the submission purged them afterwards, and could [omit them from the feed](N402-order-omits-a-purged-id-from-the-feed.md). It now logs them beforehand, under unused keys.

**Rejected** (on paper). An early purge that requires "no leaf" can reach one copy only, and later remove a document that the other two have saved.

**Tests.** `FeedIdRetentionTest.interruptedSubmissionPurgesOnlyForAListedOrder` and `noNodeResumesAnOrderDuringItsSubmission`.
