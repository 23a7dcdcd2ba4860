# A device's edit gets 403 if its history includes the ancestor of a purged conflict

**Found by** an independent test of the fixes for document edits, run by a model.

**Symptom.** A conflict of generation 2 is purged. A device pulls generation 6 of the remaining branch and edits it. After 1,100 edits on the server, the push gets `forbidden`. The edit stays on the device.

**Cause.** The server had stemmed every revision of the device's history, so all of it was tested against the covers, and the shared root is covered as an ancestor of the purged conflict.

**Fix.** Stemming also [samples](N35-purged-conflict-refuses-device-edit.md) each ancestor that is covered or shared with another leaf. The newest sample in a history then counts as the revision
to which it attaches: only later revisions are tested, and it inherits the leaf's epoch. The latter also admits a stemmed branch of a re-created document, which was always refused.

A history without a sample is still refused, as the server has no evidence for it. With the default limit that is one which ends below generation 500 in a re-created document, or which branches
more than 64 generations before a conflict that was purged only after the stemming.

**Cost** (reasoned). 8 bytes in the leaf for each such ancestor: at most 64 and one for each exact cover, up to 1,000.

**Tests.** `acceptsABranchOfAnAncestorThatWasStemmedBeforeTheConflictWasPurged`, `stemmedBranchOfARecreatedDocumentInheritsItsEpoch` and `EditRulesTest.acceptsAStemmedBranchWhoseHistoryIncludesTheAncestorOfAPurgedConflict`.
