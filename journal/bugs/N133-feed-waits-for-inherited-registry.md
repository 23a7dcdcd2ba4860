# The purge feed of a re-created database answered 503 and 410

**Found by** an independent test on real processes, run by a model.

**Symptom.** A consumer registered right after a database was deleted and created again. It got 503 while one node was down, and 410 after that node's reboot, although nothing had been purged since.

**Cause.** Copying a registry appends purge records without ids on every copy. A first cursor started at the oldest retained record, and then looked for those ids on all three copies.

**Fix.** A first cursor starts at the head of each copy whose records a peer has confirmed. Those purges were saved before the registration.

A copy that was down, or had no confirmation within 0.8 s, still started at its oldest record. So from 0.6.0, a restore, reshard or deletion gives each inherited record a hidden id, which the feed omits.
Anti-entropy passes a record's id on, so the log's format is unchanged. The database has never served, so no consumer needs those purges.

**Cost** (reasoned, not measured). A registration waits up to 0.8 s for a peer.

**Tests.** `PurgeFeedTest.newConsumerDoesNotWaitForTheIdsOfAnInheritedRegistry` and `newConsumerDoesNotWaitForAnUnconfirmedInheritedRegistry`.

**Rejected** (reasoned, not run). Skipping unconfirmed records without ids: a selector order can store one on a single copy, and be saved after the registration.
Refusing the registration would also refuse it during a burst of purges. Recording the copy's sequence when it first sees the database serve is unsafe: with stale metadata it has by then voted for new purges, which may be saved after the registration.
Recording it while only the transfer has appended records is safe, but ends at the first pulled record, so it would help only if no pull at all succeeds.
