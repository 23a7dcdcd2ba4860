# J24: one document beyond a limit fails the queries of a view

**Found by** a reading of the code by a model; the failures across partitions and holds by the noninterference test.

**Symptom.** A view answered 500 while its map function exceeded a limit on one document. Two such documents of one partition also failed the other partitions of the shard.
A blocked document failed the view for readers who may not see it, and the hold forbade the edit that would end that.

**Cause.** The index lacks that document's rows, and has a failure term instead. The count of failures that stops the mapping was one for the shard.

**Fix.** `ViewAnalyzer` counts failures for each partition, and ends a batch at a failure. Under a blocking hold, the shard loads a failed document, and ignores its failure if the query would omit its rows anyway.

**Open.** A readable document still fails the queries of its partition, or of the global view, as do two blocked ones once they have stopped the mapping of others.

| Option | Result |
|---|---|
| Omit the document, as after an exception | A wrong answer without an error: CouchDB has its rows. Time, memory and stack also depend on the machine, so copies would differ |
| Fail only the key ranges that its rows reach | An aborted call has unknown keys, so any range may lack a row. For the limits of rows and bytes the keys are known, but `total_rows` and `offset` of every range would be wrong. Untried: storing the row count and the key bounds in the failure term |
| Map every document despite earlier failures | An endless loop would take 7 s for each document of the database |

**Cost** (reasoned). A function that exceeds its time on every document now takes 14 s for each partition instead of each shard. The rebuild after the last failure of a partition still gives the shard's other partitions 503.

**Tests.** `ViewRoutesTest.failuresThatStopTheMappingOfAPartitionStopNoOther`, `NoninterferenceTest`, and an expected failure in `OpenViewBugsTest`.
