# R10: a `held` receipt owes nothing while a node has a released target

**Found by** an independent test, run by a model.

**Symptom.** One of two holds was released while a node was down. The receipt stayed `held` with a lower `retained_count` and an empty `owed`, and that node had the purged body.

**Cause.** `held_at` survived every merge of the record, and the order's job audited again only after the last release.

**Fix.** The time of an audit belongs to one `retained_count`, so a lower count has none. The order is then `saved`, and its job wakes and audits.
Keeping `held` and filling `owed` would have kept the states monotonic, but `held` would then not mean that the other targets are erased.

**Test.** `HeldReceiptTest.releaseOfOneHoldEndsTheStateHeldUntilItsTargetsAreErased`.
