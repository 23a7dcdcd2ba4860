# M21: a token with `typ: application/at+jwt` gets 401

**Found by** an independent test, run by a model.

**Symptom.** Only the short spelling was accepted.

**Cause.** `JwtProcessors` listed no type with the prefix.

**Fix.** It lists both spellings. The manual names the algorithms.

**Test.** `IdentityTest.acceptsEachSpellingOfATokenType`.

**Cost.** None.
