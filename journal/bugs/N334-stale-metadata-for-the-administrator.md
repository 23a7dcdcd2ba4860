# N334: a node that was cut off gave the administrator stale metadata

**Found by** an independent test of the core on real processes, run by a model.

**Symptom.** With Basic credentials, `_explain` named a purged design document, `_security` and the list of purge consumers were outdated, and `HEAD` and `_ensure_full_commit` succeeded for a deleted database.

**Cause.** These routes answer from the cache. Only the check of a caller's rights took a lease, and the administrator's rights need none.

**Fix.** They take the lease for every caller. The list of consumers comes from the leader, because a registration does not wait for the leases.

**Unchanged.** `_routing` is versioned, and documented as possibly stale. The status routes and `_compact` must work on such a node. A request that reads and writes nothing, such as an empty `_bulk_docs`
or a `_find` with `limit` 0, still gets its empty answer there for a deleted database. A lease for every route was rejected: after restarts without a leader, a shard can have a quorum while no lease is available.

**Cost** (reasoned). Up to two metadata reads a second for each database that gets such requests. The list of consumers needs a majority of the voters.

**Tests.** `QuorumTest`, and `AuthorizerTest.staleNodeResolvesTheCurrentSecurityObjectForTheAdministrator`.
`ServerRoutesTest` had required the unconfirmed 200 for `HEAD`, to show that the administrator needs no lease. `administratorNeedsNoLeaseForARouteThatReadsTheCopies` shows that now.
`QuorumTest.expectedFailureEmptyQueryGets503WithoutAQuorum` shows the remainder.

**Fixed in 0.5.0.** Every route of a database takes the lease, for every caller, and the table of exceptions is deleted. [K6](K6-removed-nodes-remain-a-quorum.md) needs the same rule, which outweighs the cost above.
`QuorumTest` checks the routes that read no copy after the lease has expired: the administrator's preceding write now leaves a lease, under which they are valid for up to 1 s.
