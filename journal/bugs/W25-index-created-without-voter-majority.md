# An index is reported as created without a voter majority

**Found by** an independent test of combined features, run by a model.

**Symptom.** `POST /_index` answered `created`, and a sorted `_find` then got 503.

**Cause.** `IndexSynchronizer.edit` ignored a failed update of the metadata.

**Fix.** An edit that changes indexes first reads from the leader, and stores nothing if that fails. If the update fails after the save, the answer is 503, and the audit completes it. `exists` also waits for the metadata. The ignored failures had hidden that half of 100 concurrent design documents ran out of their 32 attempts, so the limit is now 512.

**Cost** (reasoned, not measured). One linearizable read for each edit that changes indexes.

**Test.** `DesignEditTest.newIndexIsNotStoredWithoutVoterMajority` and `savedEditIsNotAcknowledgedUnlessItsIndexesAreCommitted`.
