# N280: `declare-lost` asked for `--accept-loss` during a metadata change

**Found by** a review of the scenario `faults`, by a model.

**Symptom.** While a database was being deleted, the command got 409 and warned of lost changes, although both other copies were intact and answered. By reasoning, a creation or the cut-over of a move had the same effect.

**Cause.** The coordinator matches the reported copies with the database names and placements that it had cached before it asked. A node that reported on another metadata version seemed to lack a copy.

**Fix.** While a node that answered lacks a copy of such a shard, the coordinator asks again, up to three times. Each decision still rests on one whole report.

**Cost** (reasoned). Such a refusal comes 1.5 s and three reports later.

**Test.** `AdminServiceTest.declaresANodeLostWhileADatabaseIsDeleted`.
