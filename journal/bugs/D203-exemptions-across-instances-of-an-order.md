# D203 to D206: exemptions that a restore or a deferred target made wrong

| Id | Found by | Symptom | Cause | Fix |
|---|---|---|---|---|
| D203 | An independent test, run by a model | While a restore's repetition stood, one ordinary write let a device store an erased revision of that id. A regression of [D110](D110-repeated-order-removes-later-records.md) | The device's branch inherited the write's exemption, because it started at the same parent | While the repetition stands, a replicated branch inherits an exemption only from above its generation |
| D204 | The simulator: I18 with `--seed 70 --orders` at 828fa271 | A match that followed the release had no exemption. The run lost no data | A stale node had deferred the targets, and a rule granted its deferred targets no exemption. Only the list of targets protected the leaf, and another instance of the order can lack it | The rule grants the exemption too |
| D205 | A reading of the code by a model | A released repetition admitted matches although its original stood, or was repeated by a restore. A regression of [D176](D176-restored-selector-ignores-handover-exemption.md) | The exemption that the write had just received counted for the original | A write needs an exemption from each rule itself |
| D206 | A reading of the code by a model | A restore of the former primary's backup would omit the records that followed a release there | They are exempt only from the original, and the new primary tested them against the repetition | That exemption counts for a released repetition |

D205 and D206 were shown on the rule set, and not on real processes.

An exemption counts along the whole chain of repetitions whose rules the shard has. No run produced a second repetition; it was shown on the rule set too.

**What remains** (reasoned). Leaves that earlier releases wrote under deferred targets stay without an exemption until their next edit.

**Cost.** While a restore's repetition stands, a matching replicated conflict of the first write after the release gets 403.

**Tests.** In `RuleAdmissionTest`: `ordinaryWriteAdmitsNoEarlierBranchWhileARestoreRepeatsTheOrder`, `recreatedDeferredTargetSurvivesAnInstanceOfTheRuleWithoutThatTarget` and `releasedRepetitionOfAHandoverAdmitsNoWriteThatItsOriginalForbids`.
`RuleMergeTest.exemptionFromTheOriginalCountsOnlyForAReleasedRepetition` and `exemptionCountsAcrossARepetitionOfARepetition`.
