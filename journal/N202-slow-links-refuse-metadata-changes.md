# N202: with slow links, no database can be created

**Found by** an independent test of the metadata fixes, run by a model.

**Symptom.** With 0.6 s of delay each way on all links, 40 of 40 creations got 503. Release 0.3.0 saved most of them, after 15 to 20 s. With 0.3 s, all succeed.

**Cause.** Not isolated. It is older than the resignation of slow leaders.

**Fix.** Open, with no attempt yet.

**Test.** `SlowVoterTest.expectedFailureEveryNodeChangesMetadataOverSlowLinks`.
