# S8, U9: slow request bodies blocked revocations and purges

**Found by** an independent test of access control, run by a model.

**Symptom.** 34 anonymous connections that trickled login bodies made `PUT _security` fail with 503. A member's slow writes blocked purges in the same way.

**Cause.** A body reserved its memory and slot before it arrived, in a share that all callers had in common, and any byte counted as progress.

**Fix.** The purges and control requests of database admins, and those of the server administrator, each have their own pool and slots. A login reserves nothing until its body is complete. A database admin's body is cut off after 5 s while another request waits for that pool. A minimum rate for all bodies was rejected, because it would cut off devices on slow links. The first version separated only the slots and still reserved in the common pool. Its test passed because it ran out of slots before memory, so it now exhausts both.

**Cost** (reasoned, not measured). The shares add up to 10% more of the heap. Concurrent purges of one kind of caller have 4% instead of 8%.

**Test.** `ResourceIsolationTest.unfinishedLoginBodiesBlockNeitherRevocationsNorLogins` and `unfinishedWritesOfMembersDoNotBlockPurges`. `AccessControlTest.slowBodyOfADatabaseAdminIsCutOffForAnotherRevocation` shows the 5 s limit.
