# C10: view queries over large rows stop all nodes

**Found by** an independent test, run by a model.

**Symptom.** Concurrent queries with `limit=1` over rows of 530 KB ended up to three nodes.

**Cause.** Each shard returned at least one row of any size, so a query held 65 MB and reserved 3 MB.

**Fix.** A value above the shard's part of a batch ends its page, and the worker merges that page at once, which keeps one such value.
From feature level 6 the copy sends only its size. If it is the first row of the merge, the coordinator repeats the request up to that row, and for a group first reserves the sum of the sizes.
A reservation on the copy was rejected: a scan waits for its index, whose batches need the same pool.

**Test.** `LargeViewValueTest.queryWithALimitOfOneTransfersOneLargeRow`; its other tests check the order and the ranges.

**Cost.** Each such row or group takes two or three requests to the shards instead of one, and a group is reduced as often.
