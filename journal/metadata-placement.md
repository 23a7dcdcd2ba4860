# Placement

## Problem

Copies must be in distinct zones and balanced over nodes. Messages are batched per node pair, so a
node should share its shards with few peers. Consecutive shards go to different workers, so a node
should hold consecutive shards.

## Options

- **The three least loaded nodes for each shard in turn** (not built). It balances, but a node's
  shards are a stride apart. With 60 nodes the stride is 20, so with 4 workers all of a node's
  shards would fall on one worker.
- **Fixed groups of three nodes** (not built). Two peers each, but no balance unless the node count
  is a multiple of 3.
- **Quotas, then wrap-around** (chosen). Each node gets a quota by filling the least loaded first,
  with at most `q` copies per zone. The nodes are laid end to end, zone by zone, in 3 rows of `q`
  slots, and a column is a shard. It gives the fixed groups where they balance.

| Nodes | Zones | Replica sets at `q=128` | Most peers of a node |
|---|---|---|---|
| 12 | 3 | 4 | 2 |
| 59 | none | 59 | 4 (also after 20 databases) |
| 60 | none or 3 | 20 | 2 |
| 60 | 5 | 50 | 4 |
| 600 | 3 | 128 | 2 |

## Cost

With two peers, a failed node's reads and its catch-up fall on those two instead of on the whole
cluster. In exchange, fewer combinations of two failed nodes cost a shard its quorum.
