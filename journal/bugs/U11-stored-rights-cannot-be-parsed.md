# U11: stored users and security objects could not be parsed

**Found by** an independent test of access control, run by a model.

**Symptom.** A `_security` with a 999-digit number gave every user 400. A user just below 64 KiB got 413 at login. The status page showed an error for `_deleted/<name>`.

**Cause.** The input was validated, but serialization and the password hash made the stored text longer. The page asked hidden databases for their receipts.

**Fix.** The stored text is parsed before it is saved, the size limit applies only to a submitted user, and the page skips hidden databases.

**Cost** (reasoned, not measured). One more parse for each such write.

**Test.** `AccessControlTest.refusesMalformedSecurityObjects` and `AuthenticatorTest.userAtTheSizeLimitLogsIn`. The change of the page has no test.
