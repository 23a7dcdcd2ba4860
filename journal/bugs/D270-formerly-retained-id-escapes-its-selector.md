# D270: a restore could keep an earlier match of an id that a legal hold once retained

**Found by** an independent test on real processes, run by a model.

**Symptom.** A backup had a match from another life of the id, which an earlier restore had discarded. The order was `erased` and released. The restore listed the match as an ordinary conflict, and `--keep` returned it.
`repository backup --keep` retained that version too.

**Cause.** A rule lists its held targets as deferred, and skips them forever. After the purge only the cover protects such an id, and a cover leaves another timeline to the operator.

**Fix.** If the merge leaves a document unresolved, it is tested against each order that the registry's cover names and the backup's state does not (`RuleSet.violatesAppliedOrder`). For an order with `leaves_only`, `--selector` spares only the deferred keys whose covers do not name it yet (`LaterOrders`).

**Rejected.** Ending the deferral for every leaf once the cover names the order. Release 0.5.0 gave no exemption to the later records of such an id, so merges would drop saved writes.

**Cost.** A second merge for each unresolved document, and a read of each deferred target of a later `leaves_only` order that is not `erased`.

**Tests.** `LegalHoldTest.restoreOmitsAnEarlierMatchOfAFormerlyRetainedTarget`, `RepositoryBackupTest.noOptionKeepsAnEarlierMatchOfAFormerlyRetainedTarget` and `LaterOrderRestoreTest.selectorOfAnErasedOrderOmitsAnEarlierMatchOfAFormerlyRetainedTarget`.
