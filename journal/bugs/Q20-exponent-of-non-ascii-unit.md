# Q20: `µm2` does not find `µm²`

**Found by** an independent test, run by a model.

**Symptom.** The exponent became a separate word after a non-ASCII letter.

**Cause.** `isExponentOfUnit` counted bytes.

**Fix.** It counts code points after composition.

**Test.** `WordTokenizerTest`.

**Cost.** Each node rebuilds its text indexes once after the upgrade, and again after a rollback.
