# M14: a `saved` order by ids of 0.1.0 becomes `failed` at the upgrade

**Found by** an independent test on real processes, run by a model.

**Symptom.** The receipt is `failed`, with the error of a selector order. Its purges stay, and its audit completes.

**Cause.** A receipt of 0.1.0 has no `kind`, and a saved selector order of that release [must fail](F2-saved-order-at-the-upgrade.md).

**Failed attempt.** The kind cannot be recovered: the request is purged at `saved`, and with one shard the receipts of both kinds are equal. So the first response changed only the error's text.

**Fix.** The kind is not needed. Later selector orders fail because their release searched for unacknowledged matches between `saved` and `erased`. Release 0.1.0 had no such search: its selector covered "every write that was saved before the order".
Only the audit remains for either kind, so the order ends with the receipt that 0.1.0 would have given it: `erased`, without a kind or digests, and not standing.

**Cost.** As for every finished selector order of 0.1.0, an unacknowledged match can remain.

**Test.** `LegacyOrderTest.savedOrderOfTheFirstReleaseIsErased`.
