# A feed never lists a saved revision after a disk loss

**Found by** an independent test of feeds and queries, run by a model.

**Symptom.** The feed listed only an unsaved revision 2. Its only disk was lost, and every node served revision 1, which the reader never got.

**Cause.** The token passed revision 1 on the peers, because the scanned copy held a successor.

**Fix.** The [confirmation of scanned changes](L8-unsaved-deletion-hides-match.md).

**Rejected or failed.** Restarting a token whose issuer lost state is unsafe: a peer reissues the token before anyone knows of the loss.

**Cost** (reasoned, not measured). That of the confirmation.

**Test.** `UnsavedChangeTest.deletionThatAFeedListedSurvivesTheLossOfItsCopy` and `solePeerStoresTheDeletionBelowItsDiskReserve`.
