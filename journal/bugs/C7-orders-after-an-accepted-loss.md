# C7: after `accept-loss`, orders stay `saved` or cannot be released

**Found by** an independent test on six processes, run by a model.

**Symptom.** Orders whose record survived stayed `saved`. The others answered 404 to a release, while their rules in the intact shard refused writes.

**Cause.** An order's record, rules and covers lie in different shards, and nothing reconciled them after a loss.

**Fix.** A surviving record fails, [as for R8](R8-receipt-says-erased-after-accepted-loss.md). The release of an order without a record searches the shards for its rule and,
in a database with an accepted loss, the registry for its covers. If either exists, `LostRecordRepair` stores a failed record, and the release proceeds. The 403 of a write names the order's id.

**Cost.** In such a database, the release of an unknown id reads the whole registry. Until its release, an order without a record has no receipt, and a backup omits its rule.

**Test.** `LostOrderRecordTest`.
