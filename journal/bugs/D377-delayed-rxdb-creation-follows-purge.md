# D377: a delayed RxDB upload creates a purged document again

**Found by** an independent test, run by a model.

**Symptom.** Two replications pushed one creation. One waited for `_purge_diff` while the other uploaded it and a plain `_purge` removed it. The first then sent it again.

**Cause.** The push acted on a decision that preceded the other upload.

**Fix.** Partial. The write that records an upload also compares the record with that of the decision. If it has changed, or the document is erased, the push starts again.

**Test.** `conformance/rxdb-purges.test.js`: "RxDB does not send a creation that another replication has uploaded". "a delayed _bulk_docs of RxDB does not create a purged document again" is expected to fail.

**Cost.** None.

**Open.** The document still returns if the other upload and the purge both occur while the `_bulk_docs` request itself is delayed, or if the other upload gets no response, so that the record stays the same.
For the server, that request is a new creation under a purged id. A standing order refuses it.

A lock across tabs is not enough, because a request can arrive after its sender has given up. What remains to try is a condition on the write: the creation names the `purge_state` of its decision, and the server refuses it if that has changed.
