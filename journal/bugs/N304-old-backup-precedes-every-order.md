# N304: a backup of 0.2.0 lost a re-created document

**Found by** an independent test of the fix for N300, run by a model.

**Symptom.** An order purged an id, a client created it again, and 0.2.0 wrote a backup while the order still ran. Its restore exited with 0 and omitted the document.

**Cause.** A backup before format 3 has the number 0, so every dated order counted as later, even one that the backup holds.

**Fix.** The load omits no such document. The restore's last step dates the backup by its header, and covers only the ids of later orders.

**Cost** (reasoned). The hidden database holds those documents until that step.

**Test.** `ReplacedDatabaseTest.backupWithoutANumberDoesNotPrecedeEveryPurge` covers the server's part. `UnnumberedBackupTest` covers the command's part.
