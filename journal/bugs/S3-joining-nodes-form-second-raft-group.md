# Joining nodes form a second Raft group

**Found by** an independent test of topology changes, run by a model.

**Symptom.** Three joining nodes with the lowest ids elected a leader, which published the next version. The next real change, a revocation, got 200 and applied nowhere.

**Cause.** A node without a cache derived the voters of the first epoch from its configured members, and never compared them with the committed metadata.

**Fix.** A node restarts its voter once its cache names other voters, and checks that again before a recovery ends. A leader restores a cached state only if that names its own voters. A command gets 503 if the cache holds other content under the version of its result.

**Cost** (reasoned, not measured). None in ordinary operation.

**Test.** `VoterMembershipTest.joiningNodesWithLowestIdsFormNoGroup`.
