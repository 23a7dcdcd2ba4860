# R50: `--keep` retained a version whose id has a standing order

**Found by** an independent test, run by a model.

**Symptom.** A restore had discarded a record, and an order then erased its id. The repository listed its version as unresolved, and after `--keep` the receipt's `purged_through` advanced while a key still decrypted it.

**Cause.** The purge and the version were on different timelines. A restore lets the standing order decide such a conflict, and a repository backup did not.

**Fix.** A backup destroys an unresolved version whose covers name a standing order, whatever its options.

**Test.** `RepositoryDecisionTest.onlyAStandingOrderDecidesAVersionOfAnotherTimeline`.

**Cost.** None.
