# N144: a logout during a conflict of its user was not saved

**Found by** an independent test of clients and access control on real processes, run by a model.

**Symptom.** The logout got 200. After the conflict was resolved, a copy of the cookie was valid.

**Cause.** A conflicted user has no account, so the logout took its cookie for void.

**Fix.** The logout verifies such a cookie against each live leaf of the user.

**Cost** (reasoned, not measured). One more read for the logout of a void cookie.

**Test.** `AuthenticatorTest.logoutDuringAConflictHoldsAfterItsResolution`.
