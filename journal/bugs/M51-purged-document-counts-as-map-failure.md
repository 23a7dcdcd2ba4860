# M51: a purged document still counted as a map failure

**Found by** an independent test, run by a model.

**Symptom.** After the purge of a document on which a map function failed, one more such document stopped the view in all partitions of the shard.

**Cause.** `ViewAnalyzer` removed a failed key only when it mapped that document again.

**Fix.** Before each batch, the index discards the failed keys that its copy no longer has as live documents.

**Test.** `ViewIndexTest.purgedDocumentCountsAsNoFailure`.

**Cost.** None.
