# A paging feed repeats many rows after a failover

**Found by** a test of feeds, run by a model.

**Symptom.** A reader got 800 of 3,000 rows again. With 8 simulated workers it got all 1,500 again.

**Cause.** Each worker advanced the reader's positions on the other copies once for 256 of its own rows.

**Fix.** The 256 rows are divided among the shards, with at least 8 for each.

**Cost** (reasoned, not measured). A reader with a backlog causes more listings on the peers, at most one per batch and worker.

**Test.** `FeedFailoverTest`.
