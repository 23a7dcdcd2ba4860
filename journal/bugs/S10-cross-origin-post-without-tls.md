# S10: a cross-origin POST was accepted without TLS

**Found by** an independent test of access control, run by a model.

**Symptom.** A form on another site logged Chromium in as that site's user.

**Cause.** The check read only `Sec-Fetch-Site`, which browsers omit for plain HTTP beyond loopback.

**Fix.** Without that header, `Origin` must equal `Host` or `X-Forwarded-Host`, or be in `cors_origins`.

**Cost** (reasoned, not measured). A plaintext proxy that rewrites `Host` must set `X-Forwarded-Host` for the login of the status page.

**Test.** `AccessControlTest.postWithoutFetchMetadataIsJudgedByItsOrigin`.
