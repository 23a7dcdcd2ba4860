# H31: a purge during a download hangs PouchDB

**Found by** an independent test of the clients, run by a model.

**Symptom.** A live pull emitted no further event.

**Cause.** The server closed the connection in order, before `Content-Length` was reached. PouchDB's node-fetch never settles such a body.

**Fix.** A failed response with a length ends with a TCP reset. PouchDB then retries.

**Cost.** None.

**Test.** `conformance/replication.test.js`: a download fails instead of hanging.
