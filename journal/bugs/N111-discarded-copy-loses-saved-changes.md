# N111: the discard of a remounted copy lost saved writes and a purge

**Found by** an independent test of [an attempted fix](K7-remounted-directory-returns-unsaved-match.md) on real processes, run by a model. No release had the bug.

**Symptom.** In a database with an earlier selector order, 100 writes and a purge were saved while one node was down. Then the mounts of the other two failed, which exposed an empty directory
and the original of a copied one. After both mounts were repaired, the writes got 404 and the purged document 200 on every node, and the cluster reported convergence.

**Cause.** Recovery discarded a remounted copy if both peers reported no lost state. But a peer need not know of its own loss, so the discarded copies held the last instances.

**Fix.** The discard is reverted, with its flags in the shard attribute and in the response to an incarnation request. Recovery merges a remounted copy.

**Cost.** A remounted directory returns an unsaved match again.

**Test.** `LateWriteTest.remountAfterAnOrderRecoversSavedChangesThatBothPeersLack`.
