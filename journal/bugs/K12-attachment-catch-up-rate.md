# The catch-up of attachments has no rate limit

**Found by** a review of the journal, run by a model.

**Symptom.** A copy fetched chunks as fast as its peer sent them: 23 per second in the simulator, with a limit of 5.

**Cause.** Only the fetches of documents were charged to `catch_up.max_rate`.

**Fix.** Each 4 KiB of a chunk counts as one document, and the next chunk is fetched in the step's work class.

**Cost** (reasoned, not measured). At the default rate, a worker fetches at most 780 MiB of chunks per second.

**Test.** `ChunkSyncTest.catchUpOfChunksKeepsTheRateLimit`.

**Open.** Read p99 exceeded 50 ms in single seconds of `heal` and `failover` [on 0.3.0](../measurements-0.3.0.md). `heal` also missed the limit in [three of three runs](../measurements-0.4.0.md#heal-at-commit-885dae3) with 0.4.0, before the fix of N355. It was not repeated at that load afterwards, and `failover` was not measured again. See also [a later run](../heal-and-rebuild.md).
