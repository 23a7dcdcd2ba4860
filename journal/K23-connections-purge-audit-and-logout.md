# K23: anonymous connections, unaudited purges, and cookies after a logout

**Found by** a review of the limits that the documentation admitted, done by a model.

**Symptom.** One client without credentials could take every connection of a node. `_purge` left no audit event. A copy of a cookie stayed valid after the logout, and could be renewed for ever.

**Cause.** The newest connection was refused at the limit, the route was missing from `AuditLog`, and sessions had no state.

**Fix.** At the limit, `ConnectionTable` closes the oldest connection that never authenticated. `_purge` is audited. A cookie has a session id, which renewal keeps, and `LogoutStore` records the ended ones. Ending all sessions of the account would be simpler, but would log out its other devices. Two cases remain: a client with valid credentials can still take every connection, and a node that is cut off from the metadata accepts the administrator's ended session, because the administrator must be able to work without a quorum.

**Cost** (reasoned, not measured). Two log lines for each `_purge`. A logout takes one second and needs a quorum. Each node reads one more document twice a second for each active cookie user. Cookies of 0.3.0 are void.

**Test.** `ResourceIsolationTest.newConnectionReplacesAnAnonymousOneAtTheLimit`, `AccessControlTest.auditLogHasPurgesWithExactUserNamesAndNoDocumentId` and `logoutVoidsCopiesOfItsCookieAndNoOtherSession`.

**Remains.** `ResourceIsolationTest.expectedFailureOneAccountCannotTakeEveryConnection` and `AuthenticatorTest.expectedFailureIsolatedNodeRefusesTheEndedSessionOfTheAdministrator` show the two open cases.
