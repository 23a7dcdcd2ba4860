# R9: a receipt says `erased` while a stopped node has the id in a hold's selector

**Found by** an independent test, run by a model.

**Symptom.** The hold `{"_id":{"$beginsWith":"witness-4711"}}` retained a target, and was released while a node without the shard was down. That node's metadata kept the id under an `erased` receipt.

**Cause.** Only orders that name a design document audited the metadata.

**Fix.** An order that was ever retained audits the metadata of every node, unless its record says that all of those holds were hashed.
The record says so only from feature level 6 on, so the held orders of 0.5.0 audit too.

**Cost.** Such an order waits for every node, and lists removed nodes as `removed_with_metadata`. A hold that never retained a target of the order is not tracked.

**Test.** `HeldReceiptTest.orderWaitsForTheMetadataOfEveryNodeIfItsHoldHadAPlainSelector`.
