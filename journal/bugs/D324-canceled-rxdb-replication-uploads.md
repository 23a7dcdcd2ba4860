# D324: a late upload of a canceled RxDB replication conflicts with its successor

**Found by** an independent test, run by a model, which saw the first and the last symptom once each.

**Symptom.**

- The successor took the upload for another client's edit, and the conflict handler discarded the device's later edit. A second replication with the same partition did the same.
- A late response recorded an ancestor as the base.
- After a restore, both replications resent one edit, and the server had two conflicting revisions.

**Cause.** A push continued after `cancel()`, and relied on the record that it had read before the server's winner. The resend of an edit had a random hash.

**Fix.** A canceled replication starts no upload. A push starts again if the record has changed while it read the winner. It never replaces the base with its ancestor, and retains the uploads that another replication has recorded since.
The hash of a resent edit derives from its base, its content and the device's random token.

**Test.** `conformance/rxdb-purges.test.js`, for each symptom.

**Cost.** One more local read for each push.
