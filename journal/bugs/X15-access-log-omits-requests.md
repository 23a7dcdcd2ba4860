# X15: the access log omits refused ids and some requests

**Found by** an independent test, run by a model.

**Symptom.** Ids of another partition, a user's requests for its own document, and a refused `DELETE /db` left no trace.

**Cause.** Ids were recorded after the scope check, and an entry needed the database that authorization had resolved.

**Fix.** Ids are recorded before the check. The first path segment selects the log before routing, so 404, 405 and a refused origin have an entry too.

**Test.** `RefusedAccessLogTest`.

**Cost.** None.
