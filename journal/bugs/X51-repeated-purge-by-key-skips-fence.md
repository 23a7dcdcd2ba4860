# X51: a repeated purge by key of a design document skips the fence

**Found by** a review of the code, by a model.

**Symptom.** An erasure order that resumes can finish the purge of a design document while some nodes still have its definitions. Only the simulator has shown it.

**Cause.** A resumed order knows only keys. `IndexSynchronizer` recognizes a design document by the cached definitions, which the first attempt may have removed on this node alone.

**Open.** A fence for every purge by key would cost metadata commits for ordinary documents. The order would have to record which targets are design documents, or fence once before it finishes.

**Test.** `DesignFenceTest.expectedFailureRepeatedPurgeByKeyIsNotAcknowledgedFromTheCache`, expected to fail.
