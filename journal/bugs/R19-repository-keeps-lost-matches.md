# R19: After `accept-loss`, a repository keeps an erased patient's records

**Found by** an independent test, run by a model.

**Symptom.** Records that were backed up and then lost stayed decryptable after the patient's order, although `purged_through` had passed it.

**Cause.** A lost document has no change, so its version stayed current. Current versions were never tested against rules, and ended ones only against new rules.

**Fix.** An accepted loss makes the next backup full, and a full backup tests every earlier version against all rules.

**Cost.** A full backup of a database with selector orders reads all earlier versions. Below feature level 6 no loss is recorded, so the backup after it needs `--full`.

**Tests.** `RepositoryBackupTest.ruleReachesTheVersionOfALostDocument`.
