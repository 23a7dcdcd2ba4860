# R311, Q312: a restore left an outdated state of a rule in some shards

**Found by** an independent test on real processes, run by a model. Both are regressions of [D32](D32-restore-spreads-released-selector.md), and no release had them.

| Id | The order changed | Symptom |
|---|---|---|
| R311 | Between the backup and the registry export | A released order refused matches in some shards. The selector of an `erased` `leaves_only` order stayed in their files as text |
| Q312 | While `restore --replace` ran | A released order refused matches in all but 8 shards |

**Cause.** A transfer sends each state of a rule only for the shards that it reads first. `RuleGaps` copied it to the shards without a selector, and took every other shard as complete, also one with an earlier state.

**Fix.** A shard is complete only if its state includes the merged one: the phase, the kind of selector and its deferred targets.

**Test.** `PartialRuleTest.releaseThatAFileHoldsForOneShardReachesTheShardsWithAnEarlierState`.

**Cost.** None.
