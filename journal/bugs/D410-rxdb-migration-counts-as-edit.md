# D410: the RxDB helper takes a schema migration for an edit

**Found by** an independent test, run by a model. It was a regression, and in no release.

**Symptom.** After a migration, the device uploaded the migrated form of documents that nobody had edited, which deleted members on the server. Other documents lost their replication state, so a three-way merge reverted another client's edit.

**Cause.** RxDB migrates the documents and the states, but copies the helper's records with the digests of the former schema.

**Fix.** Each update of a record notes the write time and the digest of the document and of its state. A migration retains the write times, so the first start after it can translate the record's digests.
A state that the record has not observed was written after the last pull or push, and is therefore that of the base.

**Rejected.** Taking a document that equals its state for the base. A new `replicationIdentifier` has no state, and a state can precede an upload whose response was lost.

**Test.** `conformance/rxdb-purges.test.js`: "after a schema migration, the RxDB replication migrated uploads only the unsent edit", "the conflict handler of RxDB gets the migrated state …" and "after a schema migration, RxDB recognizes its upload without a response".

**Cost.** The first check after a pull or a push writes the record once more. The first start after a migration rewrites all records.
