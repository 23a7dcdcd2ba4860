# An expired copy serves while its second peer is silent

**Found by** a fault test, run by a model.

**Symptom.** A copy that both peers had expired passed `/_up` after about 5 s, in the middle of its reseed.

**Cause.** It heard of one expiry, and stopped waiting for the other peer after a timeout.

**Fix.** The wait ends only when the other peer answers, or when the timeout has passed and the copy has merged the first peer's registry and completed a round with it. It then has every saved change.

**Rejected or failed.** Waiting for the silent peer without limit: the copy cannot tell whether that peer expired it, so one expiry and one failed node would stop the shard.

**Cost** (reasoned, not measured). Such a shard has no quorum until the reseed from the one peer ends.

**Test.** `CheckpointTest.copyToldOfOneExpiryIsUnavailableUntilItHasReseededFromThatPeer`.

**Remains.** The copy serves before it has reseeded from the silent peer: `KnownIssueTest.expectedFailureCopyThatBothPeersExpiredWaitsForBoth`.

A second review, by a model, left it so. Every saved change is on two copies, so it is on this copy or on the peer that it has merged: the silent peer can add only unsaved ones.
The peers could tell each other of an expiry, but that would only stop a shard whose two reachable copies are complete. It was not built.
