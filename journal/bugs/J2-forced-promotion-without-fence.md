# J2: A forced promotion ignored a primary that still answered, and lost its legal holds

**Found by** an independent test, run by a model.

**Symptom.** The new primary served documents that the former one had purged, while that kept serving too. Unsent holds and settings were lost at the rejoin.

**Cause.** A forced promotion sent the primary no message, and a handover sent no properties.

**Fix.** The standby first fences the primary, which sends its last changes. Afterwards it announces the promotion until the peer follows. `SettingsMerge` hands over holds and settings before any purge. The changes of a primary that is unreachable still arrive only with the rejoin, which only synchronous replication would avoid.

**Test.** `StandbyLinkTest.forcedPromotionFirstStopsAPrimaryThatAnswersAndTakesItsChanges`, and the tests of unsent holds and settings in `HandoverTest`

**Cost.** A forced promotion waits up to 5 s for a primary that does not answer, and up to 20 s for its changes.

## A lost successor

A former primary whose successor was lost could only be erased. `promote --force` now ends its link, and it serves again. A first fix kept the link, which caused [D247](D247-second-handover-after-a-resumption.md).

## What has no fix

A standby cannot know a purge that was never sent, and an unreachable primary cannot know that it was replaced. Either needs each write to wait for the other region, so that the loss of that region or of the link would stop the primary.
`HandoverTest.forcedPromotionWithoutThePrimaryServesNoPurgedDocument` is expected to fail.
