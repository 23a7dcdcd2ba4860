# R150: a former view of PouchDB keeps an erased revision

**Found by** an independent test, run by a model.

**Symptom.** A device confirmed a selector order while the storage of a replaced view definition held the key and value. So did an index with `partial_filter_selector`. The model also found a purged id, and later an obsolete row, in a view that the check had rebuilt.

**Cause.** The helper updated views by name, which reaches neither. It listed the storages before that update.

**Fix.** After the updates, it lists the storages again, and removes from each the rows of the documents that have changed since its last update.

**Test.** `conformance/pouchdb-purges.test.js`.

**Cost.** None.
