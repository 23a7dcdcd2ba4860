# More shards

**Problem.** Replicating into a database with more shards forgot all purges. A key depends on the shard that its id selects, and a cover has no id.

| Option | Result |
|---|---|
| Keep the keys, and divide their ranges | Rejected on paper: the secret hash would select the child, which splits partitions and breaks shard-aware clients |
| A new key function, flagged in the hash key | Rejected on paper: rules, holds and receipts depend on that key |
| **Compute the new keys from the former one** | Chosen. A key is its hash scaled into a shard's range, so each child has one or two candidates. A cover goes to all of them |

Two candidates in one child lost data in an independent fault test: a retention job purged the unused one of a held document, and a second reshard mapped that cover to the real key.
Both counts must now be powers of two, for which each child has one candidate.

The hashes of chunks include their owner's key, so they are computed again. A receipt records its shard count, and its shards are converted when it is read.

The job is a restore whose backup is the `ChangeStream` of the replaced database. Its positions are in memory: a new owner starts again, or fails the job if edits are already refused.

**Not built.** Purges are not converted to a smaller count, so a backup of the former count is refused. The duration was not measured.
