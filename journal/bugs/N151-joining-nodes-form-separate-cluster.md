# N151: joining nodes that reached no member formed a separate cluster

**Found by** an independent test of the operator's tools on real processes, run by a model.

**Symptom.** Three new nodes with the lowest ids started while the members were unreachable. They acknowledged writes that the members never saw, and could not be added.

**Cause.** A first start needed only the voters that the configured list selects.

**Fix.** A voter without metadata waits for every listed node, unless a leader serves. A later voter change still needs only its voters.

**Cost** (reasoned, not measured). A new cluster forms only once all its listed nodes run.

**Test.** `VoterMembershipTest.joiningNodesThatReachNoMemberFormNoGroup`.
