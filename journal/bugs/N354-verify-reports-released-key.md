# N354: `verify` reports an intact record as different from its digest

**Found by** an independent test of the operator's tools, run by a model. Its logs were lost, so the cause is from reading, and was reproduced on a simulated cluster.

**Symptom.** Under load, `verify` exited with 3 and "stored record(s) differ from their digests in memory". A node had recovered from a damaged manifest before.

**Cause.** The check skipped an ordinal only if its sequence had changed during the read. A registry flush frees the ordinals of purged keys, and a free ordinal reports the cold sequence.
If the flush ended at a purged key, that key looked unchanged, and its covers were compared with the digest of the free ordinal. No data was wrong.

**Wrong guess.** That a replay without the manifest leaves a key under two ordinals. `StoreRecovery` removes such duplicates.

**Fix.** The ordinal must also still hold the key.

**Not excluded.** The same message counts a document that lacks a chunk, which is true after damage until the repair has fetched it.

**Cost.** None.

**Test.** `ColdKeyTest.verificationAcceptsAKeyThatBecomesColdWhileItsPageIsRead`.
