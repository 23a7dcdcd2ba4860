# A voter on an empty disk never votes

**Found by** an independent test of topology changes, run by a model.

**Symptom.** After a disk replacement, a voter whose `node.yaml` listed a later member of a new zone stayed `recovering`.

**Cause.** The configured members selected other voters, so the node started no recovery.

**Fix.** The node [follows the committed voters](S3-joining-nodes-form-second-raft-group.md).

**Cost** (reasoned, not measured). None.

**Test.** `VoterMembershipTest.voterOnEmptyDiskVotesAlthoughItsMemberListSelectsOtherVoters`.
