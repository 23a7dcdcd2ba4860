# R419: an RxDB collection with two partitions keeps the id of an erased document

**Found by** an independent test, run by a model. It was in no release.

**Symptom.** The device was confirmed, while the records of its second partition still had the id.

**Cause.** A new record storage describes every document of the collection. An erasure removed only the states of the other replications, and the second partition's `_purge_diff` omits that id.

**Fix.** An erasure removes their records too, unless one has a download that the device has yet to store.

**Test.** `conformance/rxdb-purges.test.js`: "RxDB removes the id of a purged document from the records of the collection's other partition".

**Cost.** None.
