# R13: a device kept a revision that a selector order erased, and confirmed the order

**Found by** an independent test, run by a model.

**Symptom.** An order erased a superseded revision. A device with that revision, or an edit of it, stayed silent, and `unconfirmed_device_count` was 0. RxDB also kept the body in a tombstone (R18), there also after a purge of the live leaf beside a deleted one (M17).

**Cause.** An order leaves no cover for a superseded revision, and `_purge_diff` read only covers. Every check that ended was confirmed. RxDB fills an empty tombstone with the local fields.

**Fix.** A history may carry its body, which a copy tests against its rules (`RuleMatchEvaluator`, feature level 6). A superseded match is `purged`, and an unsent one `refused`. A check is confirmed only without a refused leaf. The helpers test and remove filled tombstones, and compact PouchDB.

**Test.** `conformance/pouchdb-purges.test.js`: "removes the revisions that an order erased, and reports its edit of one". `conformance/rxdb-purges.test.js`: "keeps no purged or erased body in a tombstone".

**Cost.** In a shard with a selector order, a check loads each of the device's documents from one copy. A reader can test whether an order matches a body, as a writer could.
