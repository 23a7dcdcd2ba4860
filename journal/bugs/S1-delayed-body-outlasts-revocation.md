# S1: a delayed request body outlasted a revocation

**Found by** an independent test of access control, run by a model.

**Symptom.** A caller sent a request head, lost its rights, and then sent the body. It could still read, write, purge and replace `_security`.

**Cause.** Only the head was authorized.

**Fix.** `Exchange` repeats the whole admission, including the lookup of the database, once a buffered body and its memory are there. A streamed body is checked for each chunk and at its end, and a spooled `_bulk_docs` before each group. A stop between groups gets 503, because a 4xx would claim that nothing was stored.

**Cost** (reasoned, not measured). A second lookup of two cached leases for each request with a body, and one for each chunk of an upload.

**Test.** `AccessControlTest.bodyThatEndsAfterARevocationHasNoEffect`. The check between groups has no test.
