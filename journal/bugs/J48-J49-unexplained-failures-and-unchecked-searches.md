# J48, J49: unexplained failures in healthy runs, and what the load generator does not check

**Found by** a reading of the journal by a model. Neither names a defect that could be reproduced.

| Id | Suspicion | What ran |
|---|---|---|
| J48 | Single runs without a fault had failed requests, whose causes were not recorded | `bench --documents 10000 --rate 1000` for 30 s on three nodes of a busy machine: no failure in 30,130 requests. That is far below the 70% load of one of the original runs, so it excludes little |
| J49 | A search with ten or more hits could omit a document or misorder its hits unnoticed | The generator still does not check that. `RankedSearchTest` checks ranks, counts and pages, and `SearchHitOrderTest` the order and completeness during updates. The one such omission that was found, [Q300](Q52-included-hits-are-unsorted.md), needs `include_docs` |
