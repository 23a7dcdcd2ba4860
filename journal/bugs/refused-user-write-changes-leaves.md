# A refused re-creation of a user had changed its leaves

**Found by** an independent test of access control on real processes, run by a model.

**Symptom and cause.** The re-creation of a deleted user with a conflict first deletes the other leaves. If the write was then refused, it got a 4xx status, which promises that nothing was stored.

**Fix.** After such a deletion, a refused write or purge gets 503 with the refusal's reason. Its repetition gets the 4xx status. No other cost.

**Test.** `AuthenticatorTest.refusalAfterTheDeletionOfAConflictIsNoClientError`.
