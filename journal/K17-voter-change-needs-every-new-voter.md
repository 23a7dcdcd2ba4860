# A voter change needs every new voter

**Found by** the simulation of node changes.

**Symptom.** If a new voter died between its selection and the start of its group, all metadata changes got 503 until it returned.

**Cause.** Every voter began a new epoch with a recovery, which needs the logs of all other voters.

**Fix.** A process that has completed a linearizable read in an earlier epoch knows that the new epoch began while it ran, so its node has never voted in it. It starts with an empty log, under an incarnation that every recovery supersedes. A majority of such voters suffices. This assumes that no two processes with one node id run across the same voter change. A voter that restarts before it has joined the new group still needs all others.

The failures with `takeSnapshot` in [metadata-raft.md](metadata-raft.md) were not investigated; no code calls it.

**Cost** (reasoned, not measured). None.

**Test.** `VoterMembershipTest.voterChangeCompletesWithoutOneOfTheNewVoters`; `MetadataFaultTest` checks for a single history while every voter is replaced.

**Remains.** `VoterMembershipTest.expectedFailureVoterChangeCompletesWithOneFailedAndOneRestartedVoter` shows the restarted voter. Its disk looks the same as if it had voted with the failed node and then lost that state, so it waits as any unproven voter does.

**Failed attempt.** A voter whose marker proves a cache of an earlier epoch started without a recovery. That passed the test above, but served a linearizable read without the voters that held a committed command: a node that has meanwhile joined the new epoch from another machine leaves no trace in the marker. `VoterMembershipTest.restartedVoterThatJoinedFromAnotherMachineFormsNoMajority` shows it. A safe fix needs the voter change to name the one machine of each voter that may start without a recovery; that was not built.
