# Query routing

All figures are single runs with two workers per node, on 32 cores with a load average of 45 to 95.
Counts are reliable, latencies only roughly.

## Messages

Each worker routed its own shards, and a search preferred each shard's first copy. That role rotates
within a replica set, so on 60 nodes a search made up to 128 calls.

Now one worker routes the whole query, to one node of each set, which divides it among its workers.
On 9 nodes at q=128 a search and a page of `_changes` each take 4 query messages (two remote sets,
request and response), and a page of `_all_docs` takes 8. Barrier rounds and their pings come on top:
about 20 messages each for a query that shares them with no other.

The cost is that every copy answers searches, so none defers its indexing. With one replica set the
first copies therefore stay preferred. One fixed node for each set would keep the deferral and need a
third of the barriers, but concentrates the load and crosses zones; it was not built. Neither were
messages that concurrent queries share, or `_all_docs` in one round trip.

One message could hold a large document from each worker, and exceed the transport's limit. Answers
beyond 16 MiB are therefore requested again.

## Slow nodes

A fixed hedge delay of 3 s became the median latency when one node was slow. A latency estimate for
each method would not fit either, since one search can cost 1,000 times another. The calls of one query do
similar work, so the time for half of its shards is the reference. Three losses mark a node as slow.
Probes are hedged at once: plain probes would put a slow answer into the 99th percentile.

| Node 2 of 3 | Search median | p99 of 200 |
|---|---|---|
| Healthy | 8.0 ms | 16.8 ms |
| Stopped for 90 of every 93 ms, after 50 searches | 6.0 ms | 15.3 ms |

## A change feed's position in other copies

A token had positions in the other copies only from the last time that the reader was at the head.

A history of the issuer's anti-entropy cursors was rejected by reasoning. The cursors lag behind a bulk load, the
history would have to be durable, and it is unsafe: an unsaved update on the issuer hides a document's
saved revision from the reader, and the peer's position would then pass it.

Instead, once in 256 changes the issuer asks its peers for their next keys and digests. A position
passes only states that the reader has received. After 15,000 of 20,002 rows and a pause of the issuer,
100 rows repeated instead of 15,000.
