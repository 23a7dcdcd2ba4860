# N353: a search at the limit of open files rebuilds an intact index

**Found by** reading the second fix for [H12](H12-many-indexes-stop-all-nodes.md), by a model, and reproduced on a simulated disk. No release had the defect.

**Symptom.** A search needed a segment that the cache had closed, while no descriptor was free. The index was erased and rebuilt.

**Cause.** Every failure of a segment read counted as corruption, including that of the reopen.

**Fix.** `EMFILE` and `ENFILE` raise `DescriptorLimitException`. The copy refuses that search, and background work is retried.

**Limit.** An index whose files cannot be opened at its start is still rebuilt.

**Cost.** None.

**Test.** `OpenFileCountTest.reopenAtTheDescriptorLimitRebuildsNoIndex`.
