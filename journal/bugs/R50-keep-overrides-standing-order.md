# R50: `--keep` retains a version whose id has a standing order

**Found by** an independent test, run by a model.

**Symptom.** A restore had discarded a record, and an order then erased its id. The repository listed its version as unresolved, and after `--keep` the receipt's `purged_through` advanced while a key still decrypted it.

**Cause.** The purge and the version were on different timelines. A restore lets the standing order decide such a conflict, and a repository backup did not.

**Open; an attempt failed.** A backup now destroys an unresolved version whose covers name an `ENFORCED` rule. That passes with a mock node, but the script still shows the bug on a real one.
An unconfirmed guess: a standing order by ids has no rule record in the scan, which `RestoreMerge.hasStandingOrder` counts as standing and `ScannedRules.isStanding` does not.

**Test.** `RepositoryDecisionTest.onlyAStandingOrderDecidesAVersionOfAnotherTimeline` covers only the attempt. No test shows the remainder.

**Cost.** None.
