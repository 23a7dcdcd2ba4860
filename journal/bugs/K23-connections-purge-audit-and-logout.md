# K23: anonymous connections, unaudited purges, and cookies after a logout

**Found by** a review of the limits that the documentation admitted, done by a model.

**Symptom.** One client without credentials could take every connection of a node. `_purge` left no audit event. A copy of a cookie stayed valid after the logout, and could be renewed for ever.

**Cause.** The newest connection was refused at the limit, the route was missing from `AuditLog`, and sessions had no state.

**Fix.** At the limit, `ConnectionTable` closes the oldest connection that never authenticated. `_purge` is audited. A cookie has a session id, which renewal keeps, and `LogoutStore` records the ended ones. Ending all sessions of the account would be simpler, but would log out its other devices.

The connections of one account above 7/8 of the limit are replaced like anonymous ones. A fixed limit for each account was rejected, because one application may be a node's only client.

The administrator's cookie needs the lease of the request's database, or a metadata leader for any other change, and its logout waits like a revocation in every database.

**Cost** (reasoned, not measured). Two log lines for each `_purge`. A logout takes one second and needs a quorum. Each node reads one more document twice a second for each active cookie user. Cookies of 0.3.0 are void. Where members get 503 without a lease, the administrator needs Basic credentials.

**Test.** `ResourceIsolationTest.newConnectionReplacesAnAnonymousOneAtTheLimit` and `oneAccountCannotTakeEveryConnection`; `AccessControlTest.auditLogHasPurgesWithExactUserNamesAndNoDocumentId` and `logoutVoidsCopiesOfItsCookieAndNoOtherSession`; `AuthorizerTest.isolatedNodeGivesAnEndedSessionNoDatabaseAndNoChange`; `RevocationsTest.logoutOfTheAdministratorNeedsAMajorityOfEveryShard`.

**Regression.** An independent test, run by a model, found that `HEAD /` with that cookie got 503 without a majority, because only `GET` was exempt from the lease. Both are now: `AuthorizerTest.isolatedNodeAdmitsHeadLikeGet`.

**Remains.** A node that is cut off answers a `GET` or `HEAD` outside any database, such as its status, for an ended session of the administrator: `AuthorizerTest.expectedFailureIsolatedNodeHidesItsStatusFromAnEndedSession`. It cannot tell that session from a valid one, and refusing both would disable the status page during an outage. The other way out, a logout that waits for every node, would fail whenever one is down. The fix of [N334](N334-stale-metadata-for-the-administrator.md) does not apply, because these requests have no database whose lease they could take.

**Fixed in 0.5.0.** Such a node refuses both sessions with 503 `session_unconfirmed`, `GET /_session` included. The status page then asks for the password and sends Basic credentials, which no logout revokes.
Tests: `AuthorizerTest.isolatedNodeHidesItsStatusFromEverySession` and `StatusPageTest.asksForThePasswordOnANodeThatCannotConfirmTheSession`.

**Several accounts** together could take every connection. While all accounts have over 7/8 of the limit, each new connection now makes the newest one of the largest account replaceable, unless that has at most 64.
A node that is full of smaller accounts is at its capacity, and refuses the new connection. Test: `ConnectionTableTest`.
