# N512: the rows of a view's batch have no size limit

**Found by** a model's reading of the code. No node was run out of memory.

**Cause.** Only the function's output was limited, for each document. Each row repeats the id, so 32 documents with 10,000 rows and ids of 1 kB took 320 MB, in each copy at once.

**Fix.** A batch ends once its terms reach 1 MiB, and the feeder continues from that document. Ids and sort keys may add 8 MiB to one document's output.
A batch that has grown is repeated later if the buffers filled up meanwhile.

**Tests.** `ViewRoutesTest.failsWhileTheRowsOfADocumentExceedTheirSizeLimit` and `indexesEveryDocumentOfABatchWhoseRowsExceedTheBatchSize`.
