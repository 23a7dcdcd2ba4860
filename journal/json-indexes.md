# JSON indexes

`_find` must look up one patient among millions, on an index that consumes purges like the others.

| Question | Choice | Rejected |
|---|---|---|
| Engine | The term-ordered index of `_all_docs`, with the collation key before the id. The scan, checkpoint, erasure and `verify` needed no change | A separate B-tree, which needs all four again |
| Where the selector runs | On the copy, in the message that scans. A lookup takes one barrier, and only matches cross the network | Merging ids and then fetching: two barriers, and a full scan sends every body |
| Documents that lack a later field | Indexed, with a key that sorts first, so `["patient","date"]` serves `{"patient":…}` | CouchDB's rule, under which that query scans the database |
| Long values | Keys end at 4,096 bytes; bounds widen, and the selector decides | Whole keys: a page of 4,096 entries could hold gigabytes |

Each message stops at its own boundary, and the coordinator keeps only the matches before the lowest.
The documents beyond it are read again in the next round: 2% of a full scan of 1M documents.

A lookup still asks every shard, because documents are placed by id: 2.5 ms for 100,000 documents
and 4.8 ms for 1M at `q=128`. `$in` gives no range, because it also matches elements of arrays, which
sort elsewhere. `$beginsWith` gives none, because a string's collation key need not start with that
of its prefix.

## Collator upgrades

Stored keys are valid for one version of ICU's collator, and a release with another would have scanned
wrong ranges. The version could go into the segment header, but the attribute beside the index's purge
checkpoint already decides whether a commit is resumed. It gains a fifth number, omitted for the collator
of 0.1.0, so existing indexes open unchanged. Nodes also exchange keys, so a test pins the ICU version to
the node protocol.
