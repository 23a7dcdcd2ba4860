# A device's edit gets 403 if its history includes the ancestor of a purged conflict

**Found by** an independent test of the fixes for document edits, run by a model.

**Symptom.** A conflict of generation 2 is purged. A device pulls generation 6 of the remaining branch and edits it. After 1,100 edits on the server, the push gets `forbidden`. The edit stays on the device.

**Cause.** The server has stemmed every revision of the device's history, so `EditRules.evaluateReplicate` tests all of it against the covers, and the shared root is covered as an ancestor of the purged conflict.
The samples of stemmed ancestors are not consulted, and with the default `_revs_limit` none exists below generation 500.

**Open.** The server no longer has proof that the history belongs to the remaining branch, and a wrong admission would store a descendant of a purged revision. No fix was attempted.

**Test** (expected to fail). `EditRulesTest.acceptsAStemmedBranchWhoseHistoryIncludesTheAncestorOfAPurgedConflict`.
