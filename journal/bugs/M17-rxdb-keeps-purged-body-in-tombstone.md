# M17: RxDB keeps a purged body if the remaining leaf is a tombstone

**Found by** an independent test, run by a model. It needs plain use.

**Cause and fix.** It shares both with other bugs: [a device kept a revision that a selector order erased, and confirmed the order](R13-device-keeps-erased-revision.md).

**Test.** `conformance/pouchdb-purges.test.js`: "removes the revisions that an order erased, and reports its edit of one". `conformance/rxdb-purges.test.js`: "keeps no purged or erased body in a tombstone".
