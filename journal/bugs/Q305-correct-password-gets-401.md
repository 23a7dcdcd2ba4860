# Q305: a correct password got 401 during an edit of its user

**Found by** an independent test, run by a model.

**Symptom.** While `_users` was replicated, up to a third of the logins of an edited user were refused as wrong. A running request with Basic credentials lost its rights too.

**Cause.** The check after the hash required the same session revision, which concerns only cookies, and took any difference for a wrong password.

**Fix.** A password needs only the same hash. If that has changed meanwhile, as with a new salt, the password is verified again, and the third change gives 503.

**Tests.** In `AuthenticatorTest`: `acceptsPasswordThatAnEditKeptWhileItsHashWasQueued` and `editFromAnotherClusterEndsTheRunningRequestsOfACookieButNotOfAPassword`.

**Cost.** A second hash for a login that overlaps a change of the password.
