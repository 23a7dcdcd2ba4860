# Restoring without resurrection

A backup predates some purges. The restore must learn of all of them, including those that are saved
while it runs.

## A restore while the database exists

| Option | Result |
|---|---|
| Merge the backup into the database | Safe, but undoes nothing: every newer revision and tombstone wins. An interruption is visible |
| Serve both under two names | A purge reaches only one. Once the original is deleted, the other would pass for a survivor with a stale registry |
| Give the restored database a new hash key | Registry entries have no ids, so they cannot be rehashed |
| Fill a staging database, then replace the survivor | Chosen. One serving database per hash key |

The last option leaves a window between the registry scan and the rename. A metadata flag alone does
not close it, because a node with an older cache still saves purges. So every worker of every member
confirms that it has applied the flag, has no admitted edit of that database, and has synced. The
price is that `--replace` needs all nodes. The flag is on the staging database, so deleting that one
unfreezes the survivor and also makes the rename impossible.

Staging and survivor share keys and digests. `ProposalLocks` is unaffected, because staging admits no
edits. The cache of replaced digests in `CopyWriter` would have made anti-entropy skip a staging
state that the survivor had replaced, so its entries now include the database id.

## Scan order

A scan in sequence order need not end under writes. The scan uses ordinals, up to the count at its
start. They belong to one copy, and the query router hedges to another after 500 ms, so other copies
decline a cursor instead of starting again. The command restarts a shard after three failures, and the
duplicates merge.

## Stemmed ancestors

An exact cover names only the known ancestors of a purged leaf. A backup can hold an older one, so a
registry entry with exact covers keeps the stem version. That can also drop an equally old leaf of
a branch that was not purged; returning purged content would be worse.

## Stale copies of the replaced database

A node that is cut off between the freeze and the rename keeps its frozen copies until it gets the new
metadata, and two such copies can answer a read. So the rename, like a deletion, is acknowledged only
once a majority of each shard's nodes has the new metadata.

## Dropped databases and erasure orders

An aborted staging database, a replaced survivor and the deleted original of a backup hold documents that
later purges do not reach. An order waited only while the staging database existed, so it said `erased`
while a node still had those files. Their ids are now cluster properties, set before the drop. An order
audits them on every node like former copies, and removes the property once all nodes are clean. Setting
the property inside the dropping command would change the result of operations in existing Raft logs.

## Rights revoked during a restore

The staging database took `_security` when it was created, so the rename undid a later revocation. A change
of `_security` is now copied to the staging database before its response, and compared again before the rename.
Without a survivor it comes from the registry file, which is at least as new as the backup.
