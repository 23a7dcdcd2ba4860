# J16, J17: an unbounded queue of the access log, and a crash without a `gap`

**Found by** a reading of the code by a model.

| Id | Symptom | Cause | Fix | Test in `AccessLogWriterTest` |
|---|---|---|---|---|
| J17 | While the log was unwritable, the entries of purges and of refused callers filled the heap | Only sheddable requests were refused | Entries above 32 MiB are dropped, and the next successful write is followed by a `gap` | `unwritableLogDropsTheEntriesAboveItsBoundAndAddsAGap` |
| J16 | A crash in the first 100 ms of service lost entries without a `gap` | The first flush created the marker file | A node that has a log creates it at its start | `startWithAnEarlierLogCreatesTheMarkerBeforeAnyEntry` |

**What remains.** A crash loses up to 100 ms of entries, which the `gap` reports. A sync before each response would make every read wait for a disk, and the reference promises none.
Every search prints that `gap`, so no result is silently incomplete. A second copy and the removal of user names would be features: an audit must outlive the account.
[Orders](X304-access-log-omits-orders.md) now list their documents; an aggregation returns none.
The first 100 ms of a node's very first log have no marker.
The expected failure is `AccessLogWriterTest.expectedFailureAppendedEntrySurvivesACrashBeforeTheNextFlush`.

**Cost.** None.
