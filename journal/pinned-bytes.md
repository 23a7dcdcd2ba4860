# Sharing `max_pinned_size` (F607)

**Found by** an independent stress test of 0.6.0, run by a model: 1,100 empty databases beside one of 3M documents with 300 purges/s, and one new text index.
The build restarted every 20 s and was not ready after 100 s. The id index expired too, so `_all_docs` answered 503 in all 13 probes, and 295 checkpoints expired.
With `max_pinned_size: 1TiB` the index was ready in 41 s. A node that was down for 25 s had to reseed at least 12 of its 16 non-empty copies.

**Two causes.** The budget was divided by all copies of a worker, which left 30 KB, or about 550 purges, for each. And a build advances its checkpoint only at its end, so its expiry started another build.

| Option | Result |
|---|---|
| A minimum for each copy | Rejected: with 9,000 copies, a useful minimum no longer bounds the disk |
| Divide evenly among the copies that pin anything | Rejected: thousands of small databases with one recent purge each shrink the share again |
| Max-min fairness (`PinnedBytesLimit`) | Chosen. Nothing expires while the sum fits, the sum stays bounded, and no limit is lower than before |
| Exempt every build | Rejected: one that cannot progress, as on a full disk, would pin records forever |
| Exempt a build while its pending changes decrease | Chosen. The period in which it ends counts too, because its commit follows later |

The rejected options were not built. **What remains:** a build that is slower than the writes to its copy still expires once the worker's budget is used, and it could not end anyway.

**On processes,** once each: three nodes with two shared cores each, 1,100 empty databases, and one of 600,000 documents with 300 purges/s. With a node down for 35 s, 0.6.0 expired 16 checkpoints, and this fix none.
The text index built within 6 s on both, which is too short to show the rebuild loop. The run with 3M documents was not repeated.

**Tests.** `PinnedBytesTest` has one case for each cause in the simulator, and both fail without the fix.
