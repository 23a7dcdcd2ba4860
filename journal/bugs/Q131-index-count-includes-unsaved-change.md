# Q131: an index's count reflects an unsaved change

**Found by** a reading of the code by a model, and reproduced in the simulator.

**Symptom.** `_nouveau_info` omitted a document whose deletion only one copy held. After the loss of that disk, the document was back.

**Cause.** `IndexInfoEvaluator` did not require a saved state, unlike every other query.

**Fix.** It does.

**Cost.** The request waits for a peer's confirmation, as a search does.

**Test.** `UnsavedChangeTest.deletionThatAnIndexCountOmittedSurvivesTheLossOfItsCopy`.
