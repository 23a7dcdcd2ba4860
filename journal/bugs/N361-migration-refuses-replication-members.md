# N361: a migration refuses documents with `_replication_*` members

**Found by** an independent test of the clients, run by a model.

**Symptom.** CouchDB's replicator counted a document with `_replication_state` in `doc_write_failures`, although the compatibility page lists no such limit.

**Cause.** The parser refused every unknown member with a leading underscore. CouchDB 3.3.1 stores six in the body of any document: `_access`, `_replication_id`, `_replication_state`, `_replication_state_reason`, `_replication_state_time` and `_replication_stats`.

**Fix.** They are ordinary members of the body, without any meaning.

**Cost.** None.

**Test.** `DocumentParserTest.keepsSpecialMemberThatCouchDbStores`.
