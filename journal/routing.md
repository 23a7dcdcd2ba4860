# Routing hash, shard-aware clients and partitions

## Problem

On 60 nodes, 95% of requests reach a node without a copy. A client could not choose a better one: the
shard came from the registry's keyed hash, whose key lets its holder test which ids were purged.

## The hash

Covers hold only a key, so the key must still determine the shard.

| Option | Verdict |
|---|---|
| Publish the registry's key | Reveals purged ids to every member |
| Store the shard beside each key | Changes every file format and message |
| The routing hash as the key's upper 32 bits | All keys of a partition would differ only in the other 32 bits of the word that addresses attachment chunks, which collide from about 65,000 documents |
| Scale the keyed hash into the key range of the routed shard | Chosen: keys within a shard are distributed as before, for one more SHA-256 block |

The salt and the partition flag are appended to the hash key's bytes. Metadata, backups, registry exports
and retained registries therefore carry them with no format change, and cannot separate them from the key.

## The table

It has node ids and no addresses. A client is given URLs and asks each which node it is. That needs no
advertised HTTP address, works behind address translation, and a server cannot direct credentials to
another host. The price is that the client's list must include new nodes; until then they cost a hop.

The benchmark's closed loop keeps every connection busy, which leaves no choice of node. With
`--shard-aware` it opens twice the connections for the same number of requests in flight.

## Partitions

Several partitions share a shard. `_all_docs` and `_find` restrict the id range. A text index gets one
extra term for each id with a colon, so one index serves global and partition searches. JSON indexes
are not ordered by partition, because global queries would then need a second index.

## Measurements

Six nodes of one worker on one 32-core machine at a load average of 66 to 87 from other processes;
50,000 documents, `q=128`, open loop at 5,000 requests/s, three alternating runs of 6 s, no control.
Only the medians say anything, and the first runs of the first two rows began with a backlog.

| Client | Read p50, ms | Search p50, ms | Server CPU, us per request |
|---|---|---|---|
| Ordinary | 34.3, 3.4, 4.8 | 74, 14, 19 | 582, 710, 659 |
| `--shard-aware` | 6.9, 3.0, 3.2 | 32, 16, 19 | 587, 692, 621 |
| `--shard-aware --partitioned` | 2.1, 2.1, 1.7 | 5.3, 6.0, 3.9 | 849, 582, 692 |

The CPU differences are within the noise; on six nodes half of the ordinary requests already reach a copy.

Through the Node.js adapter, 1,000 pairs of a write and a read ran while the node in their URL was
killed. No read failed. One write failed and was not resent. All 1,999 requests went to a node with a copy.
