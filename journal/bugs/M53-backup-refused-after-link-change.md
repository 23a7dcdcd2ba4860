# M53: a repository refused the promoted standby after its link was removed

**Found by** an independent test, run by a model.

**Symptom.** After a forced promotion and `standby remove --force`, the next repository backup asked for `--confirm-cluster`.

**Cause.** Only the link relates the two clusters, and the database forgot its id and term when it was removed.

**Fix.** At feature level 6 the database keeps both in the property `_former_link`, and a backup accepts that like a current link.
A link that was added after the previous backup still needs the confirmation, because the manifest cannot tell whether its cluster has since left that link.

**Tests.** `StandbyLinkTest.removalRecordsTheTermOfTheLink` and `RepositoryDecisionTest.promotedStandbyIsAcceptedAfterTheRemovalOfItsLink`.

**Cost.** One property.
