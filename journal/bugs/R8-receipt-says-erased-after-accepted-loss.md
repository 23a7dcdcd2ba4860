# R8: after `accept-loss`, a receipt says `erased` while its document is served

**Found by** an independent test, run by a model.

**Symptom.** A holder was down while orders became `saved`, and the two others lost their disks. After `accept-loss` the orders became `erased`, and the first holder served their documents.

**Cause.** The audit needs no ids, because a copy that has passed a barrier holds every saved purge. An accepted loss breaks that, and nothing recorded it.

**Fix.** Before the copies accept a loss, the metadata changes the database's *loss marker*. An order stores the marker from before its purges, and fails if it differs after the audit.
The marker follows the orders through backups, restores, reshards and deletions.

The first version left some orders unfinished for good: their open documents were in the lost shard, and their records in another. One search of all records after each loss now lists them again.

| Rejected | Reason |
|---|---|
| Purging again | The keys of the targets are erased at `saved`, and may be in the lost shard |
| A rule in each shard as the proof of the purges | The one copy that remains can have the rule and lack a purge |
| Failing the orders from `accept-loss` | A record in the lost shard cannot be written until the shard serves, and the audit then races with that |
| An attribute of the recovered copies | A move drops it |

**Cost.** It needs feature level 6. All `saved` and `held` orders of the database fail, also those without a target in the lost shard.
Without the metadata group, `declare-lost --accept-loss` leaves the shards to `accept-loss`. A resumed order of such a database repeats its purges from the start.

**Test.** `OrderAfterLossTest`.
