# C350: a selector order stays `saved` after a copy moves during its audit

**Found by** the scenario `faults --seed=21 --rewrites --moves --overlaps`, run by a model. A reading of the code by a model found the cause, and the simulator showed it.

**Symptom.** 78 orders were not `erased` two minutes after the load. Those inspected owed `erase_bodies` for 4 of 8 shards on one node, in whose zone a node had been added. That node erased later orders meanwhile.

**Cause.** A worker advances its shards in batches, and marks them while a step runs. If a move removed one copy during the rewrite of the indexes, the next step threw for that copy before it had returned a future.
So nothing cleared the marks of the other shards, and no request started their step again. Only a restart, a new coordinator or the merge with a later group ended that. On a busy machine the [pause between rewrites](../order-rate.md) makes the window minutes long.

**Wrong guess.** The pause after a slow rewrite of the log was the first suspect. It is nine times the rewrite's duration and at most 15 minutes, and is unchanged.

**Fix.** A step that throws counts as failed, and the next request repeats it. A removed copy leaves its batch before the next step.

**Cost.** None.

**Test.** `AuditProgressTest.copyThatMovesDuringAnIndexRewriteBlocksNoOtherShard`.
