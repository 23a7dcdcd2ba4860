# K20: `_find` misses or repeats a document whose indexed value changes

**Found by** the developers, by reading the code.

**Symptom.** A document that matches before and after an update is returned twice, or not at all.

**Cause.** Each batch, and each range within it, reads the current index, and the update moves the entry across the cursor.

**Fix.** `FindReader` keeps the keys of its matches, and skips a repeated one. The first page reports each shard's change position. If the scan was not
one snapshot, an unsorted query then reads the change feed from there, and appends the matches that it lacks.

A sorted query cannot append. It retains only the keys of its rows, adds those of the change feed, reads all of them again, and returns them sorted in one batch.
So it sends no document that was purged during the scan. If updates leave fewer rows than `limit`, it scans twice as many. Above 4 MiB it restarts, and streams.

**Remains.** A streamed sorted result omits a document that moves before rows that were sent. No response is right then: the superseded body may be erased,
the current one breaks the order, and a refusal would fail every long query that sorts a busy database by modification time. Sending nothing until the end needs
unbounded memory, or bodies in a file that erasure does not cover. The same holds between two pages, as in CouchDB.

**Cost** (reasoned, not measured). An unsorted query of several batches that ends below its `limit` takes one more round trip, and tests the documents that
changed meanwhile. Each match takes 48 bytes, which are reserved above 512 KiB; a response fails beyond a million matches for each GB of heap. The page message has two more members.
A sorted query of several batches takes at least two more round trips, tests the changed documents, and reads up to 4 MiB twice.

**Measurement.** One pair of runs on an overloaded machine sorted 2,000 matches during updates. Before the fix, 27 of 27 unlimited results were wrong, and after it none of 15.
The median latency of such queries rose 1.6 to 1.8 times.

**Tests.** `FindRoutesTest.documentWhoseIndexedValueChangesIsReturnedOnce`, `sortedResultListsUpdatedDocumentsAtTheirNewValues` and
`expectedFailureStreamedSortedResultHasDocumentThatMovesBeforeSentRows`.
