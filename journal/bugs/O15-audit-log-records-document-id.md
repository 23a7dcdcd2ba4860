# O15: the audit log recorded a document id

**Found by** an independent test of access control, run by a model.

**Symptom.** `DELETE //<id>?rev=...` got 400, and the id was logged as the database.

**Cause.** The event was logged before the check for an ambiguous deletion.

**Fix.** That check now precedes the event.

**Cost** (reasoned, not measured). Such a refused request is not logged.

**Test.** `AccessControlTest.auditLogHasPurgesWithExactUserNamesAndNoDocumentId`.
