# Replication with clients

## What `_revs_diff` says about a purged revision

| Option | Result |
|---|---|
| **Missing, as in CouchDB** | Chosen. Every device uploads erased content once, and learns that it was refused |
| Not missing for any id with covers | Wrong: after a re-creation, a device's edit of the new document would be dropped silently |
| Not missing exactly if the revision is covered whatever its ancestors are | The first choice, and wrong: see below |

A watermark has no hashes, so a device's new document under a purged id looks like an ancestor. With
the third option it was skipped without an error, and the device took it for saved. A refusal also
tells a device which of its documents were purged.

PouchDB aborts a pull when `_bulk_get` has an `error` row, and with continuous purges that race is
routine. It skips a `missing` row, so requests with `latest=true` get that form for a purged id.

## A feed that must end

Reading until each shard is at its head never ends if writers outpace the client. Stopping at the
head of the first batch ends, but omits every document that an update moved behind that head, and a
one-shot replication would lack it in any version. The store has no snapshots. So once a shard has
scanned twice its first backlog, the feed finishes it in ordinal order, which updates do not change.
The token stays put until that sweep is complete. A sweep reads the sequence of every ordinal in
its range, which is why it is not the default.

## Waiting

A notification from the store would put work on every write, and needs subscriptions that survive
the loss of a copy. One poll of the shard heads for each database and node needs neither, and its
barrier gives it the guarantees of a query. The price is latency: up to 100 ms on an idle database.

Comparing two successive polls is not enough. A poll can see an unsaved change on one copy while
the feed reads another, and the head of the first does not move when that change is saved. So each
feed's own token is compared with the heads.

## Found only with a real CouchDB

- Its replicator sends `_revisions` with `"start":0` in a checkpoint. The second checkpoint of a job
  failed until the parser accepted that.
- `_bulk_get` without `rev` returns every leaf. The first version returned the winner.
- An empty `$or` matches everything. That one is not copied.

## `_design_docs`

It was the slowest endpoint against CouchDB (11 ms against 6.5 ms), because `total_rows` took a second
range query. Running both concurrently measured 37 ms, though at a higher machine load (49 against
32). Taking the count from a complete, unbounded first batch measured 8.8 ms against CouchDB's 8.3 ms
at load 50. `_local_docs` remains at 1.5 to 1.8 times the latency of CouchDB with one copy; it has
not been profiled.

## A refusal before the end of an upload

The migration test took 2 s, once 37 s, and once exceeded its 120 s. In that run PurgeDB refused a multipart `PUT` while CouchDB was still sending it, and closed
the connection. The replicator logged `sel_conn_closed`, its next read from the source timed out after 30 s, and every retry of that document failed. A multipart upload
is now read to its end before a 4xx. On an idle machine the race did not occur in 15 runs with or without the change.
Beside a build, the two versions ran side by side 40 times each: the former one lost 3 connections and stalled twice, and the new one did neither.
