# N353: a search at the limit of open files rebuilds an intact index

**Found by** reading the second fix for [H12](H12-many-indexes-stop-all-nodes.md), by a model, and reproduced on a simulated disk. No release had the defect.

**Symptom.** A search needed a segment that the cache had closed, while no descriptor was free. The index was erased and rebuilt.

**Cause.** Every failure of a segment read counted as corruption, including that of the reopen.

**Fix.** `EMFILE` and `ENFILE` raise `DescriptorLimitException`. The copy refuses that search, and background work is retried.

At its start, an index [waits for a descriptor](N356-free-space-poll-needs-descriptor.md). It is rebuilt only if none is free for 30 s, which loses nothing.

**Cost.** None.

**Test.** `OpenFileCountTest.reopenAtTheDescriptorLimitRebuildsNoIndex`.
