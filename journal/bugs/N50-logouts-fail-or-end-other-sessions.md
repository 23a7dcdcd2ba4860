# N50: logouts failed, or ended other sessions

**Found by** an independent test of the HTTP layer, run by a model.

**Symptom.** 37 of 60 concurrent logouts of one account got 503, and their cookies stayed valid. After 1,000 logouts in two hours, an older active session got 401.

**Cause.** K23's fix kept an account's logouts in one record, tried its update 16 times, and bounded it by ending every session up to the oldest entry.

**Fix.** An account has 32 buckets by session id, and a conflict is retried for 10 s. A full bucket (900 entries) refuses the logout with 503 and ends no other session.

**Cost.** Up to 32 local documents for each user, and one leased read for each bucket with an active session. Reasoned, not measured.

**Test.** `LogoutStoreTest`.
