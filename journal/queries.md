# Fan-out queries

## Problem

A query touches every shard: 1,600 text queries a second at q=128 are 205,000 shard evaluations a
second. A message, a timer or a document load for each shard would cost more than the reads that
make up most of the traffic. Streams must also recheck purges for each batch, in bounded memory,
and a change token must outlive the copy that issued it.

Only the chosen designs were built. The alternatives were rejected by reasoning, not measurement.

## Decisions

**One message for each worker and node, with one combined result.** Such a result cannot be split by
shard, so a hedge repeats the whole shard set of the slow call, and the first complete cover wins.
A silent node is hedged at once, but a responsive one only after 500 ms (3 s for a search): a short adaptive delay
would triple the query load exactly when the cluster is overloaded.

**`_all_docs` merges ids first, and fetches rows second.** The alternative, rows in the scan, loads
documents that the merge or `skip` then discards. The second step costs one more barrier for a short
page, but it is the per-batch purge check, and it also implements `keys`. No copy keeps a cursor, so
any batch can go to any copy.

**`_changes` scans and loads in one step.** The two steps of `_all_docs` are wrong here: if the fetch
went to another copy, it could lack a change that the scanning copy had, and the token would pass
it. Ending each shard at its head as of the start of the request is wrong too, because a document
that is updated during the stream moves past that end and would be missing from the response.

**Tokens encode each shard independently.** Deltas across shards would be somewhat shorter, but every
row would then encode all 128 shards. Now a row encodes one shard and copies the rest.

**Search counts first, and loads in key order.** Loading `limit` hits for each message loads up to
workers x nodes times too many. Dividing the limit among shards loads the right number, but the hits
would depend on the routing, which rules out bookmarks. Key order is the same on every copy.

**Each search reads its design document by quorum.** Cached metadata can be behind a saved edit of the
definition, and the search would then answer from the wrong fields. The search of the cached
definition runs during that read, and is discarded if they differ.

## Measurements

Three nodes with two workers each, on one 32-core machine that other jobs kept at a load average of
about 25. 200,000 documents of 1.5 KB, q=128, no concurrent writes. Single runs: `curl` for the
streams, and 32 connections in a closed loop for search.

| Request | Rows | Response | Time |
|---|---|---|---|
| `_all_docs?limit=20000` | 20,000 | 2.2 MB | 0.08 s |
| `_all_docs` | 200,335 | 22 MB | 0.67 s |
| `_all_docs?include_docs=true` | 200,335 | 339 MB | 1.00 s |
| `_all_docs?skip=190000&limit=10` | 10 | 1 KB | 0.12 s |
| `_changes?limit=20000` | 20,000 | 15 MB | 0.07 s |
| `_changes` | about 200,000 | 172 MB | 0.66 s |
| `_changes?seq_interval=1000` | about 200,000 | 20 MB | 0.51 s |

A token on every row adds about 0.75 us and 760 bytes to the row.

| Search, `limit=10` | Queries/s | Cluster CPU per query |
|---|---|---|
| One hit | 15,100 | 290 us |
| No hit | 10,500 | 350 us |
| 200,000 hits | 1,700 to 1,800 | 4,000 us |

That is 2.3 to 2.7 us for each shard of a rare term, everything included, against a goal of about
1 us of overhead. In a profile of these runs together (329 samples), the innermost project frame was
in the index for 50%, in the fan-out for 16%, and in the barrier and other replication code for 10%.

## Failures

- A node that was cut off by dropped packets would have waited 60 s for its 503, because the timeout
  of a call allows for an index build. A call now also fails after 2 s of silence from its node.
- The simulator found a feed that skipped a saved write: a copy that discovered a damaged record
  during the evaluation forgot the key and still answered. Such a copy now declines.
