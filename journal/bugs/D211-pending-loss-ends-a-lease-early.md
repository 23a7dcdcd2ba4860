# D211, C212: the completion of a pending loss recorded what nothing had checked

**Found by** an independent test, run by a model. Both are regressions of the pending losses of [K6](K6-removed-nodes-remain-a-quorum.md).

| Id | Symptom |
|---|---|
| D211 | One node of a pending pair returned. The other counted as without a lease at once, so the later removal of its cut-off peer skipped the wait. That pair served purged documents and acknowledged lost writes |
| C212 | The removal of a shard's last holder was accepted while another was pending. `accept-loss --confirm-stopped` then got 409, but left both fenced for good |

**Cause.** The completion wrote "lease ended" for every pending node in one commit, and removed the nodes in a second one. The first commit was never validated, and claimed more than the wait had proved.

**Fix.** One commit completes the records and removes the nodes, or does neither. Every change of the records is refused unless its losses could take effect, and the guard against losing every copy counts pending nodes.
Only the nodes of a quorum are recorded as without a lease. That record applies to every database, so the wait now includes all databases of which such a node holds a copy.

**Tests.** `PendingLossesTest`, with seeded sequences of removals, returns, confirmations and time: no two departed holders have a lease, and every pending loss can complete.

**Cost.** The wait does not start while a shard of any of those databases has no remaining holder that answers. `--confirm-stopped` still replaces it.
