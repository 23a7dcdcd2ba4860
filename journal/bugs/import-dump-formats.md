# `import` stored a dump as one document

**Symptom.** A one-line `{"docs":[…]}` was a valid line of JSON Lines. It was stored under a random id, where no order for a patient in it could match.
A pretty-printed file failed, but a line with an inner object was stored.

**Decision.** Read the file twice. The first pass selects JSON Lines or the dump reader, and validates a dump. A pipe is copied to an unlinked temporary file for that.
The headers and markers follow the sources of `@cloudant/couchbackup` and `pouchdb-replication-stream`.

**Rejected.**
- Deciding by the first line misses a dump that was appended to JSON Lines.
- One parser for both cannot continue after an invalid line, which JSON Lines promises.
- Treating every `results` or `rows` array as a wrapper would split `{"patient":"p1","results":[…]}`. A wrapper has only CouchDB's member names.
- Exit status 0 for a purged line of JSON Lines would change what scripts rely on. A dump normally predates purges, so there it is no failure.

**Limit.** `_bulk_docs` names every permanent refusal `forbidden`, so the command recognizes a purge by its reason. `DumpImportTest` checks both outcomes.

**Dumps that earlier releases stored (J9).** No automatic repair exists. Such a document equals one that a client stored on purpose with a member `docs` or `rows`, so splitting or purging it could destroy valid data. The changelog has the query that finds them.
