# Declared erasure fields, and the search by reference

## Fields

On twelve nodes with 20M documents each, the first order on a field was not `erased` after 358 s, because every file had to be [rewritten](field-index.md) for one document. The guide's advice was a dummy order, which leaves a rule and a receipt forever.

A declaration is one database property with the plain paths. Their hashes are computed when needed, so `GET` can list them. Each worker then does what the audit of a first order does: it starts to track, rewrites the indexes and the log, and marks the field complete.
It needs no job in the cluster, because completeness is a fact of one copy, and an order still rewrites wherever it is missing. The fields that orders have added are not prepared in this way, since their audits do it.

A wrong guess: a new database is not empty once it has a design document. Its shard then needs the rewrite, so the guide declares first. The rewrite at 20M documents was not timed, and no request reports its end.

## References

`_erasures?reference=` took 2.7 s at 10,600 orders and `q=128`: it parsed every receipt, in pages of 256.

| Option | Why not |
|---|---|
| A hidden document for each reference and order, as for partitions | Receipts without one come from earlier releases, old backups and standbys. A wrong claim that the list is complete would hide a receipt |
| **List all ids, and remember the hash of each erased order's reference** | Chosen. It stores nothing, and cannot miss an order |

The first search on a node still reads all receipts, in pages of 4,096, and each later one lists all ids. So this is not the constant-time index that was asked for.
With 3,000 orders at `q=128` on one node of a busy machine, the first search took 0.47 s and later ones 0.06 to 0.18 s. The former scan, which a filter by state still uses, took 0.47 s and then 0.15 to 0.30 s.
