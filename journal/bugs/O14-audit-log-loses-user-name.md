# O14: the audit log lost non-ASCII user names

**Found by** an independent test of access control, run by a model.

**Symptom.** Without a UTF-8 locale, two users were both logged as `m?ller`.

**Cause.** The logger encodes with the locale's charset.

**Fix.** The JSON escapes every non-ASCII character.

**Cost** (reasoned, not measured). None.

**Test.** `AccessControlTest.auditLogHasPurgesWithExactUserNamesAndNoDocumentId`.
