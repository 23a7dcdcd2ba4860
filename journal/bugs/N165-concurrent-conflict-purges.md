# N165: concurrent purges of one document's conflicts get 503

**Found by** an independent test of earlier fixes, run by a model.

**Symptom.** Of 128 concurrent purges, one for each leaf, about half got 503 after 10 s, with three nodes on four cores.

**Cause.** Each saved phase invalidated the proposals of all other purges, which were then evaluated again.

**Fix.** Each copy runs the purges by revision of one document in sequence, and combines the waiting ones into one purge of up to 1,000 revisions. Each request gets the leaves that it named,
and those that remain after the whole batch. If a batch gets 4xx, its requests run separately. A failure, or 10 s in the queue, ends the wait.
In one run on real processes, all 128 succeeded within 1.6 s, twice.

**Insufficient attempt.** With the sequence alone, 27 of 96 purges still got 503 on simulated disks of up to 20 ms.

**Cost** (reasoned). A purge can wait for 10 s behind a stalled purge of the same document.

**Tests.** `ConcurrentPurgeTest` and `PurgeQueueTest`.
