# C302: waiting feeds with a filter function exhaust the heap

**Found by** an independent test, run by a model.

**Symptom.** About 1,900 feeds whose filter used `require` on a library of 500 KB stopped a node with a heap of 1 GB.

**Cause.** Each feed kept its own copy of the source, the modules and the request object, and reserved none of them.

**Fix.** Equal sources and modules are one interned string, also across databases. The request object is part of the feed's reservation.

**Test.** `FilterSharingTest`.

**Cost.** One hash and comparison of the modules for each new feed. The single copy of each distinct library has no reservation.
