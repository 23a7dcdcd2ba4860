# The catch-up of purges exhausts the heap

**Found by** an independent stress test, run by a model.

**Symptom.** A node that missed 20,000 purges of histories of 1,000 revisions exited at each start.

**Cause.** A purge record holds all covers of its document, and pages were bounded by count. So were those of the purge feed and `_purged_infos`.

**Fix.** `PurgeLog.limitRecordCount` turns a byte budget into a count before anything is read. Each reader tests for the end of the log against that count.

**Rejected or failed.** A byte bound inside the read would make a short page look like the end of the log, and skip purges.

**Cost** (reasoned, not measured). A step carries at most 1 MiB of purge records, plus one record.

**Test.** `CatchUpSizeTest.purgePageCountsCovers` and `purgeFeedAndListingContinueAfterAPageThatIsLimitedByBytes`.
