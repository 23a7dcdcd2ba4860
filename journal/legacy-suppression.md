# Suppression entries of 0.3.0 and 0.4.0 stay where they are

**Problem.** Those releases admitted every new match after an order, and recorded no exemption for it. As an ordinary released rule, an entry would make merges drop those saved leaves.

| Option | Result |
|---|---|
| Scan at the upgrade, and add exemptions | Rewrites every matching leaf on three copies, and must also be applied to each old backup |
| A rule with a `legacy` flag that merges ignore | Needs a conversion job, a fifth kind of selector in every copy, and still the old evaluator |
| Leave the hidden documents, and keep only their reader | Chosen. They already replicate, move and belong to the registry, so the upgrade has no step that could fail |

Entries no longer change in a serving database. Each node therefore reads once whether a database has any; 0.4.0 read the document before every replicated write.
An edit by this release has the highest fence number, so it counts as later than every entry. Pending numbers are ignored, because an unfinished order resumes with a rule.
A restore or deletion still records a history gap, but only in a database with entries.

**Test.** `UpgradeTest` starts three processes on the data directories and backups that a cluster of release 0.4.0 wrote, and repeats the scenarios of that release's `SuppressionTest`.
`FormatCompatibilityTest` covers an entry of 0.3.0. The simulator cannot write old leaves, so it has no mutations of the evaluator.
