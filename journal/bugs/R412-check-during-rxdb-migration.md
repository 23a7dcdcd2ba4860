# R412: a check during a schema migration confirms a device that keeps an erased document

**Found by** an independent test, run by a model. The helper of 0.5.0 has it too.

**Symptom.** With `autoMigrate: false`, the receipt counted no unconfirmed device while the device still held the document.

**Cause.** The check listed the storage of the new schema version, which was still empty.

**Fix.** The helper opens its records, which each check, pull and push needs, only after the migration. It fails if the migration has stopped. It no longer marks the documents that a migration writes as creations.

**Test.** `conformance/rxdb-purges.test.js`: "a check of RxDB waits for a schema migration …" and "a check of RxDB fails after a failed schema migration".

**Cost.** A device does not sync during its migration.
