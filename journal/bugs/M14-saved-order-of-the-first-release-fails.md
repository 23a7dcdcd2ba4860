# M14: a `saved` order by ids of 0.1.0 becomes `failed` at the upgrade

**Found by** an independent test on real processes, run by a model.

**Symptom.** The receipt is `failed`, with the error of a selector order. Its purges stay, and its audit completes.

**Cause.** A receipt of 0.1.0 has no `kind`, and a saved selector order of that release [must fail](F2-saved-order-at-the-upgrade.md).

**Not fixed.** The order's request is purged at `saved`, and with one shard the receipts of both kinds are equal. Taking it for an order by ids could sign `erased` for a selector whose unacknowledged matches remain.
The error now says that the kind is unknown, and what each kind needs.

**Test.** `LegacyOrderTest.expectedFailureSavedOrderByIdsOfTheFirstReleaseIsErased`.
