# D36, D37: The decisions of `standby rejoin` undid a purge, and dropped a kept edit

**Found by** an independent test, run by a model.

**Symptom.** A repeated `--keep` stored records again that clients had erased or edited since the first run (D36). `--drop-unresolved` dropped an edit that the keep file named, because a hold of the new primary prevented its storage (D37). Both were new in the replaced merge, and never released.

**Cause.** Only a root with equal content showed that a leaf had been kept. Every leaf that could not be kept fell back to the drop.

**Fix.** The new primary records each decided state in a hidden document, and skips it afterwards. Only the target or match of a standing order falls back to the drop.

**Test.** `HandoverTest.repeatedDecisionReturnsNoKeptDocumentThatWasErasedSince` and `documentUnderAHoldOfTheNewPrimaryGainsNoLeaf`

**Cost.** One read for each unresolved document, and one small hidden document for each decided one.
