# A PouchDB pull skips saved updates

**Found by** an independent test of feeds and queries, run by a model.

**Symptom.** With a slow link and one full disk, a device kept the old revision of 10 to 16 of 60 updated documents for good.

**Cause.** `_changes` listed a revision that one copy held. `_bulk_get` read the other two and answered `missing`, because the document had a cover. PouchDB took it for purged and stored its checkpoint.

**Fix.** The [confirmation of scanned changes](L8-unsaved-deletion-hides-match.md): a listed revision is on two copies, so every later quorum read finds it, a successor or its purge.

**Cost** (reasoned, not measured). That of the confirmation.

**Test.** `UnsavedChangeTest.deletionThatAFeedListedSurvivesTheLossOfItsCopy` reads the listed revision from the other two copies.
