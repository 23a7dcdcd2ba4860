# C3: After several interrupted passes, a standby's checkpoint never advanced

**Found by** an independent test, run by a model.

**Symptom.** With `q=1024` and four interrupted passes, `complete_through` stayed fixed and orders stayed `saved`.

**Cause.** The version of a checkpoint has 11 bits for the finished shards, which restarted passes keep counting. The finished pass then had a lower version than the stored checkpoint.

**Fix.** `Checkpoint.finishPass` carries the excess into the next pass. Capping the count would not free a standby that is already stuck, and a new field would not reach one that runs 0.5.0.

**Test.** `CheckpointTest`

**Cost.** None.
