# Q18: a search hit mixes two revisions

**Found by** an independent test, run by a model.

**Symptom.** A hit had the `rev` of an update and the sort values of the revision before it.

**Cause.** `SearchEvaluator` matched a changed document again, but kept the hit of the index.

**Fix.** It uses the new hit and sorts its page again. A hit that moved out of the page's range is dropped, because the page may lack other matches there.

**Test.** `SearchHitOrderTest.aHitHasTheSortValueOfItsRevisionDuringUpdates`.

**Reopened.** After the fix of [Q300](Q52-included-hits-are-unsorted.md), a hit that moved into another batch had a `doc` that was newer than its `rev` and `order`.
A response cannot be complete, sorted and current while it streams, so it needs the earlier body.

**Second fix.** `RankedHitCursor` reads all documents of a page before it sends the first, ranks them by those revisions, and keeps them in the temporary file of a sorted `_find`.
A second pass checks each in the batch that sends it. A hit that has moved out of that batch is sent as it was spooled, if `SupersededRowFilter` finds it readable, unpurged and outside every erasure order.
That filter now tests every leaf, because `_conflicts` could name a purged one.

**A regression of that fix**, found before its release by an independent test, run by a model. With `attachments=true`, the response was cut off at a spooled revision whose attachment an update had removed, once its chunks were erased.
Such a hit now has its current revision, unless the document still uses all those chunks (`movedHitNeedsNoChunkOfARemovedAttachment`).

**Remains.** Where the earlier revision must not be sent, and below feature level 6, where no shard can test it against the orders, the hit is consistent but out of order.

**Tests.** `hitThatMovesIntoAnotherBatchNamesTheRevisionOfItsDocument` and `pageIsCompleteAndSortedByItsDocumentsDuringUpdates`.

**Cost** (reasoned). A page of several batches reads its documents twice, sends its first hit later, and writes all but 256 KiB to a temporary file.
