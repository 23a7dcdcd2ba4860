# K20: `_find` misses or repeats a document whose indexed value changes

**Found by** the developers, by reading the code.

**Symptom.** A document that matches before and after an update is returned twice, or not at all.

**Cause.** Each batch, and each range within it, reads the current index, and the update moves the entry across the cursor.

**Fix.** `FindReader` keeps the keys of its matches, and skips a repeated one. The first page reports each shard's change position. If the scan was not
one snapshot, an unsorted query then reads the change feed from there, and appends the matches that it lacks.

A sorted query cannot append. It collects its rows, adds those of the change feed, reads [the changed ones](N340-sorted-find-reads-rows-twice.md) again, and returns them sorted in one batch.
So it sends no document that was purged during the scan. If updates leave fewer rows than `limit`, it scans twice as many.

Above 4 MiB it finishes that scan for the keys alone, with a quarter more than `limit`, and streams a second scan. The change feed then shows each unsent match before the last row.
If the first scan had that key (`ExpectedRows`), the document has moved, and the response ends incomplete. An inserted document, or one that only begins to match, fails nothing,
unless so many rows were removed that the second scan passed the end of the first.

**Completing the response.** The current body of a moved document breaks the order, so only its superseded body is a right row. The first scan therefore writes its rows to an encrypted, unlinked file (`SpooledRows`), which needs no erasure.
Each streamed page reads that file up to its own end, and adds the rows that it lacks, if `SupersededRowFilter` permits: the document still matches, is not blocked, has no purge or a leaf that descends from that revision, and no order covers that content.
A key whose row ranks after the last one of the `limit` is no omission. The first version lacked that rule, and failed the random test with a `limit`.

A document that the filter finds without a match is no omission either. An independent test, run by a model, found that its key stayed expected, so the response failed if it matched again.

**Still incomplete.** The response fails as before if the filter refuses a needed row, below feature level 6, without disk space, beyond 4 MiB of rows that moved during the first scan or out of one page,
after a [restart for `skip`](N341-sorted-find-with-skip-loses-rows.md), and for the skipped matches before the last 256. For an erased revision no response is right.

**Remains.** Between two pages, a document can be missed or repeated, as in CouchDB. A bookmark holds no snapshot.
Change positions in it would not help: a document that moved from after the bookmark to before it leaves the same state as one that moved within the returned rows,
because superseded values are not kept. Only the returned keys distinguish them, and those have no bound. A refusal of both would end paging at any update of a returned document.
A snapshot would retain superseded bodies and index terms, which erasure must remove. The reference therefore states keyset paging as the contract. The same holds for the bookmarks of a ranked search (J36), where `sort=<doc>` returns every match once.

**Cost** (reasoned, not measured). An unsorted query of several batches that ends below its `limit` takes one more round trip, and tests the documents that
changed meanwhile. Each match takes 48 bytes, which are reserved above 512 KiB; a response fails beyond a million matches for each GB of heap. The page message has two more members.
A sorted query of several batches takes at least two more round trips, and tests the changed documents. Above 4 MiB it reads every row twice, and sends none during the first scan.
From 256 KiB it writes its rows to the file, and each moved row takes a quorum read. Without that file, it failed whenever an update moved a row across its cursor: with 20,000 rows and constant updates of the sorted field, 8 of 8 such queries failed, and 0 of 16 during other updates or inserts.

**Measurement.** One pair of runs on an overloaded machine sorted 2,000 matches during updates. Before the fix, 27 of 27 unlimited results were wrong, and after it none of 15.
The median latency of such queries rose 1.6 to 1.8 times.
With the file, 12 of 12 queries over 20,000 documents on three real nodes were complete and sorted, during about 500 updates of the sort field a second.

**Tests.** `FindRoutesTest.documentWhoseIndexedValueChangesIsReturnedOnce`, `sortedResultListsUpdatedDocumentsAtTheirNewValues` and
the three `streamedSortedResult` tests. `StreamedFindTest` covers the file, and its expected failure shows the incomplete response on a full disk. `FindPagingTest` checks the contract of pages.
