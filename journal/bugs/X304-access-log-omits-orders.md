# X304: `access-log --id` omitted erasure orders and `_id_states`

**Found by** a reading of the code by a model.

**Symptom.** The log of an erased document did not show who had erased it, or who had asked for its state.

**Cause.** Those routes recorded no id, and a selector order finds its matches after its response.

**Fix.** Orders by ids, dry runs and `_id_states` record their ids, before the check of the partition. The node that decides a selector order logs its matches before it stores the decision, so a crash can repeat the entry.

**Test.** `OrderAccessLogTest`.

**Cost.** 19 bytes for each target.
