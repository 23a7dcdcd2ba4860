# W20: a stale node denied granted rights

**Found by** an independent test of access control, run by a model.

**Symptom.** A paused or isolated node answered 401 or 403 for a right that had been granted meanwhile.

**Cause.** Only an admission waited for the lease. A refusal used the cache as it was.

**Fix.** The lease precedes every decision. A database that the cache lacks, `_users` included, has a lease of its own, so anonymous requests cause at most a few metadata reads per second.

**Cost** (reasoned, not measured). A node without a lease answers 503 where it answered 401 or 403.

**Test.** The three `staleNode` tests of `AuthorizerTest`.
