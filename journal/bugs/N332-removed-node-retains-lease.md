# N332: a removed node applied former rights for a second

**Found by** an independent test of the core on real processes, run by a model.

**Symptom.** Just after an ordinary `node remove`, that node showed `_security` to a revoked user, and answered 403 to a granted one.

**Cause.** A change of rights waited for the leases only if a member had not confirmed it. The removed node was no member, but still had a lease.

**Fix.** The first such change through each node after a removal waits for one lease. All members then know of the removal, so none renews it.

**Cost** (reasoned). One second, once for each node after a removal, and after each start in a cluster that has removed a node.

**Test.** `RevocationsTest.onlyTheFirstRevocationAfterARemovalWaitsForTheLeaseOfThatNode`.
