# N63: one expiry kept a full copy out of service

**Found by** an independent test of the fix for expired copies, run by a model.

**Symptom.** One peer had expired a copy below its disk reserve, and the other peer was down. Reads and purges got 503 without end.

**Cause.** The copy waited for a complete round with the first peer, but had no space for the writes that it lacked.

**Fix.** After the reseed, a round also ends the wait if it applied the peer's purges and only the full disk refused its changes. The copy then votes like any copy that lags.

**Rejected.** Ending the wait with the merge of the registry: the copy would serve without the purges saved during that merge.

**Cost** (reasoned, not measured). None.

**Test.** `CheckpointTest.copyToldOfOneExpiryServesBelowItsDiskReserveOnceItHasThePurges`.
