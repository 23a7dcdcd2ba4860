# Q13: a link that is no string includes the emitting document

**Found by** an independent test, run by a model.

**Symptom.** `{_id: null}` returned the patient as its own guardian.

**Cause.** An absent `_id` and one of another type took the same path.

**Fix.** Only an absent `_id` selects the emitting document.

**Test.** `LinkedDocumentTest.aLinkThatIsNoStringIncludesNothing`.

**Cost.** None.
