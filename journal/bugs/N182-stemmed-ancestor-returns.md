# A replicator stored a stemmed ancestor of a purged revision

**Found by** an independent test of the fixes for document edits, run by a model.

**Symptom.** A device pulled generation 511. After 2,200 edits, a recent non-leaf was purged. The device pushed generation 511, which became a conflict.

**Cause.** A purge covers only the ancestors that stemming has left. A re-created document was protected until [samples admitted its histories](N104-common-ancestor-refuses-device-edit.md); others never were.

**Fix.** In a stemmed document, a revision that attaches to no tree is refused if a purge named a higher generation, and some generation from its own up to that one has no cover.
Covers do not record their branch, so those of another purged branch that fill the whole gap hide it.

**Cost** (reasoned). A device's real edit of such an ancestor looks the same, and gets 403 too. That takes over `_revs_limit` edits on the server and then a purge by revision.

**Test.** `EditRulesTest.refusesAStemmedAncestorOfAPurgedRevision`.
