# D341: an interrupted submission purges a document without an order

**Found by** an independent test, run by a model, during the development of 0.6.0.

**Symptom.** A database had a purge consumer. A client created one of an order's ids during the submission, and the accepting node was killed. The document was purged, and no order was ever listed. Ids that never existed were `purged` too.

**Cause.** The fix of [P37](P37-stalled-order-retains-purged-ids.md) purged the ids without a revision before it stored the order.

**Fix.** The submission stores the order first, and those purges name it. Until the job starts, the accepting node reports it as running, so that no other node resumes it and purges the ids without their text.

**Cost.** An interrupted submission may [omit those ids from the feed](N402-order-omits-a-purged-id-from-the-feed.md).

**Rejected** (on paper). An early purge that requires "no leaf" can reach one copy only, and later remove a document that the other two have saved.
Not tried: a purge record whose marker covers nothing, and which does not count as a purge of the id. It could precede the order, but changes the format of covers, which backups and standbys share.

**Tests.** `FeedIdRetentionTest.interruptedSubmissionPurgesOnlyForAListedOrder` and `noNodeResumesAnOrderDuringItsSubmission`.
