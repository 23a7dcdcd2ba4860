# C4: A forced promotion of a demoted primary stopped the link

**Found by** an independent test, run by a model.

**Symptom.** After a lost activation message and `promote --force` on the demoted side, the peer stayed a standby of an earlier term and received nothing.

**Cause.** Only a primary ever learned of a promotion, from the answer to its stream. A standby and a promoted database sent nothing.

**Fix.** A promoted database announces its term. A standby of an earlier term follows it, and a peer that serves hands over. A drained primary also stores a checkpoint before it calls its peer, without which it could not be promoted.

**Test.** `StandbyLinkTest.linkRecoversFromForcedPromotionsAfterALostMessage` and `forcedPromotionRecoversFromALostMessage`

**Cost.** Up to five messages a second until the rejoin.
