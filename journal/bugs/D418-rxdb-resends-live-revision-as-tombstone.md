# D418: after a restore, RxDB resends a live revision as a tombstone

**Found by** an independent test, run by a model. It was a regression, and in no release.

**Symptom.** A pull modifier set `_deleted` to keep archived documents off the device. After a restore, the device resent such a revision as a tombstone, and the other devices lost the document.

**Cause.** Only a live revision was compared with the content that the server had.

**Fix.** A tombstone is resent only if the server's revision was one. Otherwise the device reports that it cannot rebuild the revision.

**Test.** `conformance/rxdb-purges.test.js`: "after a restore, RxDB resends no tombstone for a revision that its pull modifier has marked as deleted".

**Cost.** None.
