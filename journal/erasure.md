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

## Superseded revisions and selectors

A selector sees leaves only. A patient's record that was deleted or corrected before the order did
not match, its old body stayed in the log, and the receipt said `erased`.

| Option | Why not |
|---|---|
| Test superseded records too, and purge their documents | The result would depend on when each copy last compacted, and a corrected document of another patient would be lost |
| Test them, and zero only those that match | It reads the whole log too, and finds no index terms, which have no body to test |
| Wait for ordinary compaction | A quiet database never compacts |
| **Rewrite the log and the indexes** | Chosen |

The test found three places: the log, index segments with replaced documents, and unused chunks. A copy
cannot tell a running upload from the chunks of a revision that it skipped, so it gives both one minute.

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
- A peer "has" a record once it reports so in a pull. Its checkpoint was used first, but a reseed
  sets that before the peer has merged anything.

## An id that only one copy recorded

A purge can reach two copies by key alone. If the third then lost its disk, all three were read to
their heads without the id, and the feed went on. `PurgeFeedTest` reproduces that with an old and
with an empty disk.

| Option | Why not |
|---|---|
| Look up each record without an id on the peers, and answer 410 if none has it | A rebuilt copy logs its whole registry without ids, including purges that were delivered long ago |
| 410 whenever every copy lacks some id | That also happens when no disk is lost |
| 410 whenever a required copy has a new incarnation | Each replaced disk or reboot would reseed every consumer |
| **The last two conditions together** | Chosen |

One copy that has every id from the cursor to its head proves completeness alone, whatever happened
to the others. That also removed the 410 for a required copy that was unreadable while the third had
the id. The cursor grew by four numbers for each shard. A reboot counts as a loss, because a copy
cannot tell them apart.

A copy also forgot a damaged record if it had not yet heard of the consumer. It now notes each loss
whether or not a consumer exists.

## A purge with an unknown outcome

A copy whose proposal has an unknown outcome may find its covers in the quorum. It listed the leaves
of its own state as `purged`, although that state could be stale and the covers those of an earlier
purge. It now lists them only if a peer reported a match.

The watermark of a purge that ended in 5xx can wait on a cut-off copy. It was examined for a breach of I4:

- A peer applies it only to a state equal to the proposer's. Each write that was saved before the
  purge began is on one of the two, so the purge named that write or a descendant.
- A later update of the longest branch is above the watermark. A document created after a successful
  retry is in the next epoch. `ConcurrentEditTest` has both.
- What it can remove is a later conflict of no higher generation. It removes the same conflict when the purge is
  merely slow, and a request with a 5xx answer has no known end. So this is the ordinary unknown outcome.

Excluding that case needs a durable intent before each proposal, and a proposer that refuses writes
of the document until the silent peer answers: one more sync for each purge, and no writes with one
node down.

## Purge bursts

Three nodes with one worker each on six shared cores, 600,000 documents of 300 bytes, and 10,000 purges
a second beside 500 requests. One run of each version, so the figures are rough.

A batch has no round trip for each id: its edits run at once and share messages and syncs. Coordinator
and replication code took about 10% of a node's profile, the store's loads and puts 10%, the eraser 13%,
and the compiler 30%.

The defect was elsewhere: all 47 queries and 4 `_changes` requests failed. One late round sends a link to
catch-up. That charged 0.25 units for each purge record, as sender and as receiver for two peers, although the
proposals had applied them all. At its floor a worker could follow 1,000 purges a second, so no barrier
passed and no id was erased until the burst ended. A record now costs 0.01, and 0.25 only if it is
applied, which allows about 18,000 a second at the floor. In the next run none of 93 failed.

Two reads also went. A purge of the only leaf loads no archived history. A `"*"` purge of a tombstone
needed a quorum read and a second attempt, because it named the tombstone that it assumed; only the covers matter.
