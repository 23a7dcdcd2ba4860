# X301: a logout on a node with another administrator password ended no session

**Found by** a reading of the code by a model, and reproduced with two authenticators that share the metadata.

**Symptom.** During a rolling change of an administrator's password, or of the list of administrators, a logout got 200 and the other nodes still accepted the cookie.

**Cause.** The signature covers the password hash, so the node could not tell the cookie from a forged one, for which it must write nothing.

**Fix.** From feature level 6, half of an administrator's signature covers only the name and the session id, and suffices for a logout. Authentication still needs both halves, of 128 bits each.

**Tests.** `SessionEndTest.logoutOnANodeWithOtherAdministratorsEndsTheSession` and `cookieOfAnotherClusterEndsNoSession`.

**Cost.** A second HMAC for each request with that cookie. A cookie from before the level was raised has the former form until its renewal, at most five minutes into its use.
