# D176: the selector of a handed-over order ignored the exemptions of its repetition

**Found by** a reading of the code by a model, and then by an independent test on real processes, run by a model.

**Symptom.** The restore of a former primary's backup gives a handed-over order its selector. Later restores and repository backups then omitted the records that were written after its release.

**Cause.** Those records are exempt only from the repetition, which counted for the original only during a handover ([D111](D111-unsent-orders-during-a-rejoin.md)).

**Fix.** `RuleSet` counts that exemption for the original in every test of a stored leaf.

**Test.** `RuleMergeTest.exemptionFromTheRepetitionOfAHandoverCountsForItsOriginal`.

**Cost.** A second search for a matching leaf that has other exemptions.
