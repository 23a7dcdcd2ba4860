# D53: the restore of a 0.5.0 backup dropped records from after a release

**Found by** an independent test, run by a model.

**Symptom.** After a reshard and a restore under 0.5.0, a recovery into a new cluster silently lacked records that were written after their partition's order was released. The fix of D1 caused it.

**Cause.** Shards that had lost the rule admitted those records without an exemption. The restore copied the released selector into them.

**Fix.** A shard without any state of a partition's released rule gets the rule without its selector, as in the repair of a serving database, and the node logs that. A repository backup spares the same shards. A file of 0.5.0 does not say whether the shard lacked the rule or the writer omitted it, and keeping the records is the choice that another order can correct.

**Test.** `SplitPartitionRuleTest.restoreKeepsTheMatchesOfAShardThatLacksAReleasedRule` and `repositoryTestsAReleasedRuleOnlyInTheShardsThatHaveIt`.

**Cost.** With a registry that 0.5.0 wrote after a reshard, such a shard can restore a match from before the order that the order did not purge itself, as 0.5.0 did.
