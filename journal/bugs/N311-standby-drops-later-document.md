# N311: a standby's restore dropped a document that the primary created after every erasure

**Found by** an independent test of the operator's tools on real processes, run by a model.

**Symptom.** A primary erased an id. A standby restored its backup, and erased the id too. The primary created it again. Each later restore on the standby exited with 0, without that document.

**Cause.** A purge closes the current epoch even if the id is absent, for the sake of unsaved writes and other backups. The standby thus closed the epoch in which the primary later created the document.

**Fix.** The restore lists such a document and changes nothing, if the purge is dated before the backup and saw no revision of that tree.
It cannot keep the document: no leaf records its creation time, so the backup is the same if the standby's order followed the creation.

**Still open.** The restore drops the document silently if the purge has no date, as in [N1](N1-standby-restore-returns-erased-patient.md), if the id was never purged on the primary, or if the standby had purged a longer history of it.
A refusal in the second case would stop every standby that erases an id before a backup brings it.
By the code, an order that is dated before the backup but purges only after the restore has loaded the document also escapes the check. That was not reproduced.

**Rejected on paper.** Moving the leaves to the next open epoch: the primary's later purges name the former epoch, and would miss them.

**Cost** (reasoned, not measured). One more read for each re-created document of a backup.

**Tests.** `RestoreContentTest.documentThatMayFollowARepeatedOrderStopsTheRestoreUntilItMayBeDropped` and `purgeOfARecreatedDocumentIsNotAmbiguous`.
Open part: `ReplacedDatabaseTest.expectedFailureRepeatedPurgeSparesADocumentThatAnotherClusterCreatedLater`.
