# Erasure orders and the purge feed

## Where an order lives

| Option | Why not |
|---|---|
| Cluster metadata | The Raft log and its caches are not erased, and a command is limited to 64 KB |
| A system database | Its orders would outlive the database that they name |
| Pages of ids in several documents | A crash between two pages leaves ids that nothing finds |
| One hidden local document (chosen) | |

The id has the byte 0xFF, so it is not UTF-8 and no route needs a check. The order's own purge goes
through the same audit as its targets.

## Resuming safely

A `"*"` purge is not idempotent: each one covers the next epoch. A paused coordinator that wakes
after `saved` would purge a recreated document, and put the id back into purge records. Checking the
receipt before each batch only narrows that window, and a lease would depend on a clock. So the
order stores each target's root epoch before the purge, and the purge names it. Then any number of
coordinators may run at once, and they avoid each other only to save work. The cost is one quorum
read for each id.

A selector scans the change feed, because the id index leaves out tombstones, which keep members.

## Proving erasure without ids

After a barrier a copy holds every saved purge, so its purge sequence of that moment bounds the
order's records. All else is a comparison with that number, which works under continuous purges and
after the order's ids are gone. `Store.isCompacting` could stay true under load, so the audit uses
`isRewriting`, which covers only dropped copies, damage and requests.

The metadata does not say which node a finished move left. Once an affected shard has moved, every
member is asked, so any stopped member delays `erased`.

## The feed's cursor

It holds one sequence for each copy. Reading all three logs would deliver each id three times, so
one is read, and at its head the other two advance to what that copy had pulled from them. The
cursor is validated against each log's floor, so safety does not depend on when a checkpoint was
created.

- A record without an id marks the other copies as required, and they are read to their heads.
  Merely switching to a peer can deadlock when every copy lacks a different id. A lookup by key would
  scan the peer's log.
- A record is delivered only once a peer has it. Otherwise the consumer could read the document again
  from the other two copies, and never hear of the purge again. For the same reason the first cursor
  is at the floors, not the heads.
- Known gap: an id is lost without a 410 if its purge reached the other copies only by key, and the
  one copy with the id then rolls back to an old disk, or loses its disk before the consumer has any
  position on it.
