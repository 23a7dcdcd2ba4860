# W2: nano's `spool()` misses every change

**Found by** an independent test of the clients, run by a model.

**Symptom.** The reader ended without an error, with none of 250 ids.

**Cause.** nano parses a normal feed line by line, and the feed was one line.

**Fix.** `ChangesFormat` breaks lines where CouchDB does.

**Cost.** One byte for each row.

**Test.** `conformance/replication.test.js`: nano's spool.
