# A standing order that matched `{}` forbade every deletion

**Found by** a review, run by a model. While `{"consent":{"$exists":false}}` stood, each `DELETE` got 403, because its tombstone lacks `consent`.

**Fix.** A tombstone without members or attachments violates a decided rule only if the selector reads `_id`, `_rev` or `_deleted`. It holds nothing else to erase.
Merges and proposals share that test, so no copy drops a saved deletion.

**Rejected.** Ignoring such tombstones while the rule is `BLOCKED` too: the order would no longer purge the ids of deleted documents, as 0.4.0 did.

**Test.** `RuleAdmissionTest.selectorOfAnAbsentMemberForbidsNoOrdinaryDeletion`.
