# R151: RxDB keeps an erased record in localStorage and in its checkpoints

**Found by** an independent test, run by a model.

**Symptom.** A device confirmed an order while RxDB's localStorage storage held the body in its last change event, and the push checkpoint of any storage held the id.

**Cause.** The cleanup removes only rows.

**Fix.** A check opens and closes another instance of that storage, which removes the event. Push checkpoints have no id.

**Rejected.** A tombstone without the body fails a schema with required members, and the event would still have the previous document.

**Test.** `conformance/rxdb-purges.test.js`.

**Cost.** A restart compares the documents of the last write again.
