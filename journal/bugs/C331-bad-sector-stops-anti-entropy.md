# C331: an unreadable sector stopped a copy's anti-entropy for good

**Found by** an independent test, run by a model. It was a regression of the fix for [N123](N123-failed-mapped-read.md), and in no release.

**Symptom.** With three serving nodes, one copy applied no further change, kept a purged body, and never repaired its block.

**Cause.** Just after a peer's return, the merge of a pulled change could not load the local record. A failed round counted as a peer that does not serve, so the block was not treated as damage, and every later round failed likewise.

**Fix.** That decision now uses the peer's latest answer, which is recorded before it is applied (`PeerLink.recordAnswer`). This includes the registry pages of a reseed.

**Cost.** None.

**Test.** `TransientReadErrorTest.badSectorThatFailsAMergeIsRepairedOnceBothPeersAnswer` failed on all 8 seeds.
