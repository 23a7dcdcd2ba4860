# Suppression entries

## Problem

In 0.2.0 a selector order purged the documents whose leaves matched. A document that was deleted or
corrected earlier got no cover, so a device's edit of the old revision, or a restore, made the record
live again under a receipt that said `erased`. The order cannot cover such a document: its old body may
have been compacted long ago, so the id is unknown. The registry export also lacked the receipts.

## Where entries live

| Option | Verdict |
|---|---|
| The metadata group | Every change rewrites and distributes the whole state, and orders may come at 50 a second |
| A copy of all entries in each shard | 128 writes for each order, and a test inside edit admission |
| A cache of all entries on each node | Unbounded memory, and it needs a freshness proof for each test |
| Hidden documents, addressed by the hash of a value | Chosen: two writes for a one-patient order; a test is a few quorum reads at any entry count; replication, moves and recovery come for free |

Selector and revision are both hashed token by token, and the existing evaluator runs on the results.
That keeps `{"patient":"p1","type":{"$ne":"invoice"}}` expressible, which a plain set of value hashes
would not. The first sketch indexed a conjunction by the tuple of its values, which needs the
disjunctive normal form and a cross product over arrays. Indexing it by its rarest term needs neither.

## Which backups are older

Comparing timestamps would make safety depend on clocks. "The backup lacks the entry" is wrong, because
a backup is no snapshot: it can hold an old state from one shard and the entry from another. A backup
therefore raises a counter before it reads, and an order reads the counter after its last purge. The
counter is a purge watermark, so a backup still works on a full disk.

## Holes found on the way

- A tree does not record when a revision was superseded, so "superseded before the order" cannot be
  decided in general. Marking it would put a lookup on every write. The guard refuses unless the tree
  proves the opposite, which covers the usual conflict of two edits of one parent.
- A restore loses the tombstones since the backup, so a device could push such a record as a new
  document. The restore records the range of lost backup numbers, and entries in that range also refuse
  new external documents. A match in the backup is purged, not omitted, for the same reason.
- An order during `restore --replace` arrives after the backup was loaded. The command tests the
  backup again after the freeze if any entry changed.
- A write can pass its test, stall, and land after the order's scan. The guard repeats the test after
  the write, also after an unknown outcome, and purges a match. That fails if the coordinator dies first,
  and it never sees an ordinary unacknowledged update on one stopped copy; see below.
- Replicators that find the same session in both checkpoints trust the source's sequence, so a
  restored checkpoint could hide discarded writes. A restore omits checkpoints.

## Writes that overlap the order

| Option | Verdict |
|---|---|
| A durable intent for each conflict, which orders resolve | Two more writes for each conflict; an orphaned intent would retain purged content; ordinary updates are not covered |
| Drain the edits in flight before the scan | Needs every node, and misses an edit that a stopped copy already holds |
| Search every copy before `erased`, and purge matching conflicts | A saved conflict from after the order looks the same, so it could destroy confirmed data |
| The same search, and the order fails | Chosen: the receipt is never wrong and nothing saved is lost |

The search is in memory: the key table has a flag for documents with several leaves, and only those that
changed since the order's scan are loaded. What remains is a message of a dead coordinator that arrives
after its receiver has passed the whole audit and this search.

[Fence numbers](order-fences.md) have since replaced this search and the test after the write, and record when a revision was superseded.

## Cost

An external revision needs one more quorum read, which tells whether it starts a branch. Only a branch
is hashed and looked up. Other writes are unaffected.
