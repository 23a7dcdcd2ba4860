# D415: a second delivery of a revision reverts an upload of RxDB

**Found by** an independent random load in Chromium, run by a model.

**Symptom.** A resync and a longpoll both delivered revision 1. RxDB stored the second delivery after it had uploaded revision 2, so the next edit reverted that upload without a conflict. After a purge, it uploaded purged content.

**Cause.** The first write removed all deliveries up to its own. The second found none, and was recorded as the latest known revision.

**Fix.** Each write removes one delivery. The helper also observes RxDB's calls of the pull modifier, so a result that is not deterministic identifies its delivery too.

**Test.** `conformance/rxdb-purges.test.js`: "a second delivery of a revision does not revert an upload of RxDB".

**Cost.** With a pull modifier, up to four more hashes for each pulled document.
