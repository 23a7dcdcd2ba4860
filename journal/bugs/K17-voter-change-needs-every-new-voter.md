# A voter change needs every new voter

**Found by** the simulation of node changes.

**Symptom.** If a new voter died between its selection and the start of its group, all metadata changes got 503 until it returned.

**Cause.** Every voter began a new epoch with a recovery, which needs the logs of all other voters.

**First fix.** A process that had completed a linearizable read in an earlier epoch started with an empty log. That proof was in memory, so one failed and one restarted voter still blocked the group.
It also assumed that no two processes with one node id run across a voter change.

**Failed attempt.** A voter whose marker proves a cache of an earlier epoch started without a recovery. That served a linearizable read without the voters that held a committed command: a node that has meanwhile joined the new epoch from another machine leaves no trace in the marker.

**Fix.** The marker holds a random machine token, and the last epoch for which the machine stored Raft state. The voter change records the token of each new voter. Only that machine may start with an empty log, and only once.
It takes incarnation 1, which every recovery supersedes, so it cannot vote after its node has joined from another machine. `accept-loss` records tokens in the same way.

One failed and one *rebooted* voter of three still leave no majority, as without a voter change.

The failures with `takeSnapshot` in [metadata-raft.md](../metadata-raft.md) were not investigated; no code calls it.

**Cost** (reasoned, not measured). 12 bytes of metadata for each voter.

**Tests.** `VoterMembershipTest.voterChangeCompletesWithOneFailedAndOneRestartedVoter` and the three tests after it; `MetadataFaultTest` checks for a single history while every voter is replaced.
