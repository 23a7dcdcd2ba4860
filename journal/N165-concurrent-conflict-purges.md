# N165: concurrent purges of one document's conflicts get 503

**Found by** an independent test of earlier fixes, run by a model.

**Symptom.** Of 128 concurrent purges, one for each leaf, about half got 503 after 10 s, with three nodes on four cores.

**Cause.** Each saved phase invalidated the proposals of all other purges, which were then evaluated again.

**Fix.** Each copy runs the purges by revision of one document in sequence. A failure, or 10 s in the queue, ends the wait. In one run on real processes, all 128 succeeded within 5 s, twice.

**Cost** (reasoned). A purge can wait for 10 s behind a stalled purge of the same document.

**Still open.** Purges are not batched, and the three copies still contend. With 96 purges on simulated disks of up to 20 ms, 27 get 503 instead of 75.

**Test.** `ConcurrentPurgeTest`. Its larger case is expected to fail.
