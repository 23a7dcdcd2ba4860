# U12: three leads without a script

**Found by** independent tests on real processes, run by a model. None was reproduced there again.

**`_bulk_get?attachments=false` returned data for an element with `atts_since`.** Fixed with [H32](H32-couchdb-pull-stops.md): it returns stubs, as CouchDB does.

**A selector order failed an unrelated upload of 80 s.** Not changed, and no fix was attempted. Chunks arrive before their document, so the order cannot tell whether unused ones belong to a match. It erases them after a minute, and the upload gets the 503 that the [attachment reference](../../docs/reference/attachments.md) lists. Sparing them would let one slow client delay every receipt.
Not tried: sparing the chunks of an upload whose later chunks have passed the new rule. That needs a claim that records its test, and fails for selectors on an attachment's digest. The expected failure is `UploadRuleTest.expectedFailureSlowUploadOutlastsTheAuditOfAnUnrelatedOrder`.

**A `_purge` at a restore's rename got 503 `overloaded`.** Not changed; the code was read. The frozen database refuses the purge, and `RetryPolicy` uses that name once the retry budget is spent. The status is the [documented](../../docs/guide/backup.md#if-the-database-exists) one, and only the name misleads. `BackupTest.restoreOverSurvivorKeepsEveryPurgeThatWasSavedBeforeOrDuringIt` checks that every purge with 201 holds.
