# Q51: `DELETE /{db}` on a standby got 404

**Found by** an independent test, run by a model.

**Symptom.** The cluster said that the database does not exist, and kept every document.

**Cause.** `BeginDeletion` looks only for a serving name.

**Fix.** After a 404 the route reads the latest metadata, and answers 503 `standby` as other requests do.

**Test.** `StandbyDeletionTest`.

**Cost.** One metadata read for the deletion of a missing database.
