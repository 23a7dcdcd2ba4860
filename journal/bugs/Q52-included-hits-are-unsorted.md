# Q52: a search with `include_docs` returned unsorted hits

**Found by** an independent test, run by a model.

**Symptom.** During updates, a hit had the sort values of its new revision at the rank of its former one.

**Cause.** The response streams in batches, and matched a changed document again without a check of its position.

**Fix.** A changed hit stays only if it still sorts between the adjacent hits.

**Test.** `SearchHitOrderTest.updatedHitIsOmittedOnlyIfItPassesAnAdjacentHit`.

**Cost.** A page omits a hit that moved meanwhile, as paging already could.
