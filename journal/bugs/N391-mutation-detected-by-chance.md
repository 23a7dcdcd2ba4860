# N391: a mutation test detected its rule only by chance

**Found by** the test suite, after unrelated fixes had shifted the simulator's timing.

**Symptom.** `MutationTest` no longer failed without the rule `DAMAGE_DURING_QUERY`.

**Cause.** A recovering copy confirms no changes, which also declines its answer. The rule matters only if the copy serves again before the scan ends, which happened with 1 to 3 of 80 seeds.

**Fix.** A second scenario delays the feed's reads, and holds the repair until the damaged record has been skipped. All 16 seeds that were run fail without the rule, and pass with it. The first scenario is unchanged.

**Failed attempts.** A held read also blocks the recovery. A feed of several batches returns the repaired document in a later batch.

**Test.** `DiskFaultTest.changeFeedSkipsNoWriteWhenItsCopyIsRepairedDuringTheQuery`.
