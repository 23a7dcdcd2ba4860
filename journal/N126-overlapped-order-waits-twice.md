# N126: an overlapped selector order waits twice for unused chunks

**Found by** two failures of the scenario `faults`, run by a model.

**Symptom.** Two minutes after the last fault, selector orders were still `saved`.

**Cause** (from the recorded receipts and the code). Since the fix of E8, an order that later ones overlap is audited twice, and each audit gave running uploads a minute before it erased unused chunks.

**Wrong guess.** More frequent log rewrites did not help, and were undone.

**Fix.** The second audit omits that step on a copy that has completed it in this process, with the same store and no damage since. It still rewrites the log.

**Cost.** One flag in the audit's request.

**Test.** The unchanged scenario. There is no deterministic test yet.
