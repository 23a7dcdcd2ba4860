# Two connected voters elect no leader

**Found by** an independent test of topology changes, run by a model.

**Symptom.** With the third voter lost, every metadata change got 503 for ever.

**Cause.** One voter had the higher term and the other the better log, so each rejected the pre-vote of the other. MicroRaft does not adopt the term of a rejection.

**Fix.** `RaftMessageGuard` adopts it.

**Cost** (reasoned, not measured). None.

**Test.** `RaftMessageGuardTest.preCandidateAdoptsHigherTermOfRejection`.
