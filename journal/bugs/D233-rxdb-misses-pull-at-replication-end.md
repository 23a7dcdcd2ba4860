# D233: the RxDB helper misses a pull that is stored as the replication ends

**Found by** the device model with seed 438, run by a model. It depended on timing.

**Symptom.** A check removed a valid edit of a document that had replaced a purged one. Conversely, the edit of a newly pulled document could be uploaded after its purge.

**Cause.** A canceled or crashed replication can write the document without its state or its event. An edit then hid which download was stored, so the record retained the former base.

**Fix.** The write itself puts the digest of the pull into `_meta`, and edits inherit it.

**Test.** `conformance/rxdb-purges.test.js`.

**Cost.** One more digest for each pulled document.
