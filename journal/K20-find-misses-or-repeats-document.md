# K20: `_find` misses or repeats a document whose indexed value changes

**Found by** the developers, by reading the code.

**Symptom.** A document that matches before and after an update is returned twice, or not at all.

**Cause.** Each batch, and each range within it, reads the current index, and the update moves the entry across the cursor.

**Fix.** `FindReader` keeps the keys of its matches, and skips a repeated one. The first page reports each shard's change position. If the scan was not
one snapshot, an unsorted query then reads the change feed from there, and appends the matches that it lacks.

**Remains.** A sorted result omits a document that moves before the cursor. Its only stored revision then sorts before rows that were sent. Also, a bookmark
holds no state, so an update can move a document from one page to another.

**Rejected for sorted results**, on paper:

- A snapshot needs the superseded bodies for as long as a client reads, which delays their erasure.
- Buffering the result for a final sort would send documents that were purged meanwhile.
- A refusal cannot tell a moved document from one that has begun to match, so it would fail ordinary queries of a busy database.

**Cost** (reasoned, not measured). An unsorted query of several batches that ends below its `limit` takes one more round trip, and tests the documents that
changed meanwhile. Each match takes 48 bytes, which are reserved above 512 KiB; a response fails beyond a million matches for each GB of heap. The page message has two more members.

**Test.** `FindRoutesTest.documentWhoseIndexedValueChangesIsReturnedOnce` and `expectedFailureSortedResultHasDocumentThatMovesBeforeTheCursor`.
