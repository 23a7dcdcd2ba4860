# Sign-on with JSON Web Tokens

**Problem.** Every user needed a password in `_users`, so a clinic could not use its identity provider. This file describes commit `83afb01d` from its code. Nothing was measured, and no alternative was built.

| Question | Choice | Why |
|---|---|---|
| Own code or a library? | Nimbus JOSE + JWT | It has the signature checks, the claim checks, and a JWKS source with a cache and a rate limit |
| Which key verifies a token? | Static keys are named `hmac:`, `rsa:` or `ec:` plus a key id, as in CouchDB. The token's algorithm selects the type | A public key can then never serve as an HMAC secret |
| Where does verification run? | On its own threads, behind a queue of 16,384 | It may fetch keys, and an event loop must not block |
| Verify each request? | A result is cached for 5 minutes by the token's digest. The expiry is tested on each use | A signature would otherwise be verified for every read. It counts only while its keys equal those of a verification of the last second ([J15](bugs/J15-cached-token-outlasts-its-key.md)) |
| The provider is down | The last keys stay in use for an hour. After that the answer is 503 | A 401 would make clients discard valid tokens |

**Limit.** The roles come from the token, so a revocation at the provider takes effect only when the token expires.
