# An expired copy serves while its second peer is silent

**Found by** a fault test, run by a model.

**Symptom.** A copy that both peers had expired passed `/_up` after about 5 s, in the middle of its reseed.

**Cause.** It heard of one expiry, and stopped waiting for the other peer after a timeout.

**First fix.** The wait ended when the other peer answered, or when a timeout had passed and the copy had merged the first peer's registry and completed a round with it.
That left two rules, a timeout, and a documented contract (sync from both peers) that the code broke when one peer was silent.

**Decision: change the contract.** After a notice of expiry, a copy refuses service until it completes a round, begun after the notice, with one peer that is not recovering.
A peer that expired it answers only after the registry merge. Every saved change is on two of three copies, so it is on this copy or on that peer: the other peer can add only unsaved ones.
A lost disk still needs both peers. The notice is now durable; before, a restart between the registry merge and the round forgot a single notice.

| Option | Why not |
|---|---|
| Wait for the silent peer without limit | The copy cannot tell whether that peer expired it, so one expiry and one failed node would stop the shard |
| Let the peers tell each other of an expiry | It would only stop a shard whose two reachable copies are complete |
| Require a serving peer | Two copies that expired each other would wait for each other while the third is down |

Two exceptions remain. On a full disk, a round that applied every purge suffices, so that the copy can still vote for purges. A copy whose peers were both declared lost stops waiting.

**Cost** (reasoned, not measured). A shard with one node down has no quorum until the reseed from the other peer ends. The 5 s wait for a silent peer is gone.

**Tests.** In `CheckpointTest`: `copyThatBothPeersExpiredServesEverySavedChangeAfterARoundWithOne`, `expiredCopyIsUnavailableAfterARoundWithARecoveringPeerAndARestart`,
`copiesThatExpiredEachOtherServeWhileTheThirdIsDown` and `copyToldOfOneExpiryIsUnavailableUntilItHasReseededFromThatPeer`.
