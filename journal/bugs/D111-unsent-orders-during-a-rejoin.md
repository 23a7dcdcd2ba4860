# D111, R112, R113, M110: an unsent order and its repetition during a rejoin

**Found by** an independent test on real processes, run by a model.

The new primary stores an unsent selector order without its selector, which a repetition holds. It received the receipts only once no document was unresolved.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| D111 | `rejoin --drop-unresolved` purged a record that the new primary had saved after the release | The record was exempt only from the repetition, and each handover tested it against the original | In a handover, an exemption from the repetition counts for the original |
| R112 | After the release of the repetition, the original's receipt said `targets_and_matches`, and matches got 201 | The original has no selector | That release gets 409 while the original stands |
| R113 | The release that a rejoin asks for replaced the receipt by a `failed` one without counts | A rule without a record was taken for an accepted loss | A handover with unresolved documents sends the receipts that the new primary lacks, which wait as `running` ([R245](R245-receipts-of-an-unresolved-rejoin.md)). No record is repaired until the rejoin |
| M110 | The release of an unsent order by ids got 404 | The same | The same |

Copying the selector to the original was rejected for R112. It needs the repetition's deferred targets too, which the original would purge a second time, possibly after their re-creation.

**An order that was still running** on the former primary got no record before the rejoin ended, so it could not be released, and a document that it kept unresolved could only be dropped.
It now waits like the others. Its original record supersedes the waiting one, so it continues after the rejoin. A released one fails instead, because it would purge targets that clients have written since.

**Cost** (reasoned). A handover that ends with unresolved documents scans the unsent changes once more.

**Tests.** In `HandoverTest`: `writeThatFollowsTheReleaseOfARepetitionIsNotUnresolved`, `repetitionStandsAsLongAsItsOriginal`, `releaseOfAnUnsentOrderDuringTheRejoinKeepsItsReceipt`,
`releaseOfAnOrderThatWasRunningLetsTheOperatorKeepItsTarget` and `orderThatWasRunningContinuesAfterAnUnresolvedRejoin`.
