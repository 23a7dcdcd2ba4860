# N17: a partitioned `_bulk_docs` stores part of a malformed request

**Found by** an independent test of the clients, run by a model.

**Symptom.** A request with an id that has no partition got 201. Other illegal ids get 400 and store nothing.

**Cause.** The rule was checked only for each edit.

**Fix.** A request with new edits is checked before its first edit.

**Cost.** A client that relied on the row error now gets 400, as from CouchDB.

**Test.** `conformance/partition.test.js`: ids need a partition.
