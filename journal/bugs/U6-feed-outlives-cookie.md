# U6: a feed outlived its cookie

**Found by** a review of the code, done by a model.

**Symptom.** A continuous feed kept sending changes after its session had expired.

**Cause.** The check for each chunk compared only the account's password hash.

**Fix.** A feed that a cookie opened fails one cookie lifetime after it started. Using the expiry of the presented cookie was rejected: the response renews that cookie, and PouchDB stops after a 401.

**Cost** (reasoned, not measured). Such a feed reconnects once an hour.

**Test.** `AuthorizerTest.feedFailsOnceItsSessionHasExpired`.
