# One feed for consumers

**Problem.** A consumer had to be an administrator, could not split its work, and discarded all documents after an expiry. A hold that blocks reads never reached it, and one release replayed all 19,879 rows of an evaluation's database.

**Design.** The feed composes the purge feed, the change feed and a listing of blocked ids. Its only durable state on the server is the existing purge checkpoint of each shard; the rest is in the cursor.
An event is the current state of an id, read after the purge or change that caused it. Repeats are therefore harmless, and a re-created document needs no special case.

## Sending only the documents of a released hold

The release erases the hold's selector, so the server can no longer tell what it covered. The options were weighed, not measured.

| Option | Problem |
|---|---|
| Advance the sequence of each released document on each copy | A reader's position in one copy is derived from another's cursors, and could pass a sequence that the other has not assigned yet |
| Keep the scope until every range of every consumer has passed it | A plain selector would outlive its release, and it needs a cleanup protocol |
| Carry the scope or the keys in the cursor | Up to megabytes |
| **The consumer keeps the blocked ids, and compares them after a release** | It learns those ids, and compares the ids of the other holds too |

A document that is created under a hold must be announced as well, or its release would go unnoticed. A separate listing can miss it if the release comes first.
So this feed reads blocked documents, and the coordinator turns them into `block` events. Without that, `EventFeedTest` fails. A comparison takes the latest metadata, because another node may have reported the release first.

## Ranges and reseeds

- One registration serves all ranges. A registration for each would pin the purge logs of all shards.
- A comparison answers only the ids of its range. Otherwise one worker could store a document after another had removed it.
- An expiry concerns the purge log alone, so a reseed keeps the position in the changes.
- The first range that reseeds replaces the registration, and the others join it. If each replaced it, they would void each other's cursors forever.
- The first commit used to end a reseed. With ranges, receipts would then omit a consumer whose other ranges still hold purged documents. So the consumer says `reseeded`, and forgetting that errs on the safe side.

## Measurements

See [Performance](../docs/performance.md#clinical-search-and-consumers). At 200,000 documents, four Python threads read about 70,000 documents a second, and a reseed compared about 110,000 ids a second. A hold on 50 documents and its release sent 50 events each.
Purges took at least 0.5 s however few they were. The probable cause, not profiled, is that the purge feed waits until a peer has acknowledged each record.

**Open.** There is no long poll. After a restore, reshard or promotion, the feed sends all bodies again; that path is tested only with a deleted and re-created database. The history checker does not use this feed yet.
