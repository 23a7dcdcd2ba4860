# The purge feed of a re-created database answered 503 and 410

**Found by** an independent test on real processes, run by a model.

**Symptom.** A consumer registered right after a database was deleted and created again. It got 503 while one node was down, and 410 after that node's reboot, although nothing had been purged since.

**Cause.** Copying a registry appends purge records without ids on every copy. A first cursor started at the oldest retained record, and then looked for those ids on all three copies.

**Fix.** A first cursor starts at the head of each copy whose records a peer has confirmed. Those purges were saved before the registration.

**What remains.** A copy that is down, or has no confirmation within 0.8 s, still starts at its oldest record. That blocks the feed only if it holds for every copy that answers.

**Cost** (reasoned, not measured). A registration waits up to 0.8 s for a peer.

**Test.** `PurgeFeedTest.newConsumerDoesNotWaitForTheIdsOfAnInheritedRegistry`. `expectedFailureNewConsumerWaitsForAnUnconfirmedInheritedRegistry` shows the remainder.

**Rejected for the remainder** (reasoned, not run). Skipping unconfirmed records without ids: a selector order can store one on a single copy, and be saved after the registration.
Refusing the registration would also refuse it during a burst of purges. Recording the copy's sequence when it first sees the database serve is unsafe: with stale metadata it has by then voted for new purges, which may be saved after the registration.
Recording it while only the transfer has appended records is safe, but ends at the first pulled record, so it would help only if no pull at all succeeds.
What remains to try is a flag in each purge record that anti-entropy passes on, which changes the log's format.
