# M100: a stopped voter created its deleted file again

**Found by** `MetadataFaultTest.keepsOneHistoryWhileEveryVoterIsReplaced`, in one seed, after a new timer had changed the order of tasks.

**Symptom.** After a change of the voters, a node kept the Raft file of the former epoch. It may hold the definitions of a design document that is purged later.

**Cause.** The deletion did not wait for the last write of the stopped voter, and a failed write was repeated without a limit.

**Fix.** `VoterHost` closes the former store, which ends the repetitions, and deletes files only after its last write.

**Test.** The same one, with seed 17. **Cost.** None.
