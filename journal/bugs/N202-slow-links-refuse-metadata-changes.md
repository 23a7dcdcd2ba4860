# N202: with slow links, no database can be created

**Found by** an independent test of the metadata fixes, run by a model.

**Symptom.** With 0.6 s of delay each way on all links, 40 of 40 creations got 503. Release 0.3.0 saved most of them, after 15 to 20 s. With 0.3 s, all succeed.

**Cause.** Three constant timeouts. A read needs up to three round trips, and had 3 s. The push that confirms a revocation had 1 s.
So had each Raft message, which made every leader in turn step down as slow.

**Fix.** Each node measures its polls of the voters, and its timeouts grow with the shortest of the last four. One slow voter does not raise that minimum.
A Raft message may take 1 s more than the minimum that its *receiver* reports, so a leader steps down only for voters that have a faster link.

**Failed attempts.** Longer timeouts for reads and commands alone changed little, because of the step-downs. One more round trip in the election timeout made failures more frequent.

**Cost.** A poll's response has 8 more bytes. Without a majority, the 503 comes 20 round trips later (reasoned).
The measurement lags by several seconds, so a sudden delay can still cause an election, which is slow over such links: with 0.6 s each way, a request timed out in 1 of 60 simulated runs, and with 0.8 s, in up to 3 of 20.
On real processes with 0.6 s, the 5 creations that started in the first 5 s of the delay got 503, and the other 35 succeeded after 14 to 39 s.

**Test.** `SlowVoterTest.everyNodeChangesMetadataOverSlowLinks`.
