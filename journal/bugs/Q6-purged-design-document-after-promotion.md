# Q6: A purged design document kept its validation and indexes after a promotion

**Found by** an independent test, run by a model.

**Symptom.** For up to 10 s, the new primary refused writes by a purged `validate_doc_update`.

**Cause.** `BackupContext.defineIndexes` selected states by id, and a wholly purged state has none.

**Fix.** It also compares the keys of the states with those of the defined indexes. Reshards and handovers use the same method.

**Test.** `StandbyLinkTest.standbyRemovesTheIndexesOfAPurgedDesignDocument`

**Cost.** None.
