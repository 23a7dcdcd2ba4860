# R50: `--keep` retained a version whose id has a standing order

**Found by** an independent test, run by a model.

**Symptom.** A restore had discarded a record, and an order then erased its id. The repository listed its version as unresolved, and after `--keep` the receipt's `purged_through` advanced while a key still decrypted it.

**Cause.** The purge and the version were on different timelines. A restore lets the standing order decide such a conflict, and a repository backup did not.

**Fix.** A backup destroys an unresolved version whose id has a standing order, whatever its options. It uses the test of a restore, `RestoreMerge.hasStandingOrder`.

**Failed attempt.** A test of its own required an `ENFORCED` rule. That passed with a mock node, but on a real one an order by ids had no rule record.

**Test.** `RepositoryDecisionTest.onlyAStandingOrderDecidesAVersionOfAnotherTimeline`.

**Cost.** None.
