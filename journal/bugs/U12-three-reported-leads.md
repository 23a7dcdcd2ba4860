# U12: three leads without a script

**Found by** independent tests on real processes, run by a model. None was reproduced there again.

**`_bulk_get?attachments=false` returned data for an element with `atts_since`.** Fixed with [H32](H32-couchdb-pull-stops.md): it returns stubs, as CouchDB does.

**A selector order failed an unrelated upload of 80 s.** Chunks arrive before their document, so the order cannot tell whether unused ones belong to a match, and erases them after a minute.
This concerns the chunks that a copy stored without a test, which it does only while it has no selector rule, and those of a write whose last chunks take over a minute to store.

- The copies refuse the upload's next chunk, and the coordinator then [defers the rest](../deferred-chunks.md). It now also reads the earlier chunks back into that encrypted file, so the audit may erase them. No receipt waits for a slow client.
- A chunk that is stored again during the audit has passed the new rule, and is no longer erased.

An independent test, run by a model, showed that the first version missed `leaves_only` orders, whose selector is erased before the audit. Copies now refuse untested chunks after that too,
so such a database keeps deferring its uploads, like one with any other selector order (`UploadRuleTest.slowUploadOutlastsTheAuditOfALeavesOnlyOrder`).
The audit of a partition's order also erased the unused chunks in the shard of its request, which has no rule and so refuses nothing. It now spares shards without a selector (`PartitionOrderTest.orderSparesTheUploadsOfShardsWithoutItsRule`).

It costs one read of those chunks, and their space on the coordinator. An upload that needs over 30 s for a chunk of 256 KiB is not told in time, and still gets 503.
Not tried: a timer that asks the copies for new rules while the client sends nothing.
The tests are `UploadRuleTest.slowUploadOutlastsTheAuditOfAnUnrelatedOrder` and `auditSparesAChunkThatPassedItsRuleMeanwhile`, and for the remainder `expectedFailureStalledUploadOutlastsTheAuditOfAnUnrelatedOrder`.

**A `_purge` at a restore's rename got 503 `overloaded`.** `RetryPolicy` uses that name once the retry budget is spent, whatever the cause. It tells a coordinator not to try another copy, and was never meant for clients.
They now get the documented `service_unavailable`, whose reason names the restore: `DocumentRoutesTest.spentRetryBudgetHasTheDocumentedErrorName`.
