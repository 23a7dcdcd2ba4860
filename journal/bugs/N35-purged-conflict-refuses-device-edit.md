# After a purge of one conflict, a device's edit of the other got 403

**Found by** an independent test of the fixes for document edits, run by a model. No release had the defect.

**Symptom.** A device pulled the remaining branch and edited it once. The server stemmed that parent meanwhile, and refused the push.

**Cause.** [A history that attaches to no tree](L9-short-history-bypasses-purge.md) and ends above a cover was always refused. The wrong guess was that only a device shortens its history.

**Fix.** When a document with conflicts or exact covers is stemmed, its leaf keeps a hash of one ancestor in every `_revs_limit`, or in every 500 if that is less, up to 64. A history with one of them is accepted.
With the default limit, a device may now miss 32,000 edits of one document. A history that includes the common ancestor needed [another fix](N104-common-ancestor-refuses-device-edit.md). It costs up to 512 bytes in such a leaf. Keeping all history was rejected as unbounded.

**Test.** `EditRulesTest.acceptsABranchOfAStemmedAncestorOfTheRemainingLeaf`.
