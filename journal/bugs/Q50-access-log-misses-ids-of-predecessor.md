# Q50: `access-log --id` missed the entries of a deleted database

**Found by** an independent test, run by a model.

**Symptom.** After a deletion without purges and a creation with another `q` or `partitioned`, the search by id printed nothing.

**Cause.** The new database replaced the empty registry, which had the only copy of the secret that the log's hashes depend on.

**Fix.** The new hash key has that secret and a new salt. A restore or standby of an unrelated database brings its own key, so it keeps the former one as the property `_former_log_key/`, and a search tries each. No file or standby gets that property, and `erase_registry=true` removes it.

**Tests.** `AccessLogRetentionTest` and `RestoreContentTest.accessLogFindsTheIdsOfADeletedDatabaseAfterAnUnrelatedRestore`.

**Cost.** None. Empty registries exist only from feature level 6.
