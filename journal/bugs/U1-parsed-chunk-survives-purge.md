# U1: a chunk that parses as a document could survive a purge

**Found by** a model that read the code behind [H3](H3-chunk-fetched-as-document.md). It was not shown on real processes.

**Cause.** Anti-entropy stored such a chunk as a document, without an owner through which a purge finds it.

**Fix and cost.** Those of H3: pages and fetches omit chunks, and a copy that opens erases each chunk without an owner.

**Test.** `ChunkSyncTest`.
