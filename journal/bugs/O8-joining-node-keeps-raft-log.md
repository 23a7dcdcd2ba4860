# A joining non-voter keeps the Raft log

**Found by** an independent test of topology changes, run by a model.

**Symptom.** The file `metadata/raft` of an added node kept the name and indexes of a deleted database.

**Cause.** The node took itself for a voter because of its configured members, copied the log, and never got a snapshot.

**Fix.** The node [follows the committed voters](S3-joining-nodes-form-second-raft-group.md), and erases a Raft file that contradicts them, including one from an earlier release.

**Cost** (reasoned, not measured). None.

**Test.** `VoterMembershipTest.joiningNonVoterKeepsNoLog`.
