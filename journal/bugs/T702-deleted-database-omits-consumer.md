# T702: the receipt of a deleted database omits an unconfirmed consumer

**Found by** an independent test on real processes, run by a model, before the release.

**Symptom.** An order waits for a purge consumer, and its database is deleted. The receipt becomes `erased` without `unconfirmed_consumers`, although the consumer never got the purge.

**Cause.** The audit stored those names only in a serving database, to exclude a standby. That also excluded the retained registry, in which the order finishes.

**Fix.** Only a linked database that does not serve is excluded.

**Test.** `UnconfirmedConsumerTest.receiptInTheRegistryOfADeletedDatabaseNamesItsConsumer`.
