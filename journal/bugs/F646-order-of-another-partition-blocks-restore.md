# F646: one clinic's `leaves_only` order blocked the restore of another clinic

**Found by** an independent test, run by a model.

**Symptom.** `repository restore --partition` of an earlier backup asked for the selector of an erased order of another partition.

**Cause.** The command required a selector or a confirmation for every later `leaves_only` order, although no restored document could match this one.

**Fix.** It skips the orders whose partition hash differs from that of the restored partition.

**Test.** `RepositoryTest.erasedSelectorOfAPartitionBlocksOnlyTheRestoreOfThatPartition`.
