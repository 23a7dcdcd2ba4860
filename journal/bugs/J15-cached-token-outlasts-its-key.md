# J15: a cached token outlasted the removal of its key

**Found by** a reading of the code by a model.

**Symptom.** A node that had already read a key set without the key accepted that key's tokens for five more minutes.

**Cause.** The cache of verified tokens did not depend on the keys.

**Fix.** A cached token holds the keys that verified it. It counts only while a verification of the last second has selected the same keys; otherwise it is verified again, which renews that selection for all tokens.

**What remains.** A node reads the key set every five minutes, and keeps it for an hour while the provider is down. Roles are claims, so they last until `exp`. Without a message from the provider, a node cannot know either change.

**Cost** (reasoned). One signature verification a second for each key in use. While `jwks_url` hangs, cached tokens now wait for that read too, for up to 5 s once in five minutes.

**Test.** `TokenVerifierTest`.
