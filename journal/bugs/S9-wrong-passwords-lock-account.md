# S9: behind a proxy, wrong passwords locked an account

**Found by** an independent test of access control, run by a model.

**Symptom.** While one client guessed the administrator's password, every other client of the proxy got 503 for the right one.

**Cause.** `HashQueue` limited the entries for each socket address and name, and ignored `X-Forwarded-For`.

**Fix.** The queue rotates over socket addresses, then forwarded addresses without port and IPv6 host part, then names. A forged header gains nothing against another socket address.

**Cost** (reasoned, not measured). One socket address can now fill the idle queue for one name. It loses those entries first.

**Test.** `AuthenticatorTest.wrongPasswordsBehindAProxyDelayAnotherClientByOneHash`.
