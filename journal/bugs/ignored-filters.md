# Filters, restrictions and jobs without effect

**Symptom.** `_changes?partition=c1` listed all partitions. `readers` in `_security`, `ttl` in `PUT /{db}` and a job in `_replicator` were accepted and ignored.
`_find` with a replicated partial index returned documents outside its filter.

**Parameters.** `RouteParameters` lists the names of each route, and refuses the others. The lists cover what the sources of PouchDB 9, nano 10 and RxDB 17 send.
- Rejected: a list of refused names. Users invent filters such as `?patient=p1`, so it cannot be complete.
- Rejected: refusing `PUT /_replicator`, which setup scripts send.
- Failed: wrapping each handler in `RouteTable` dropped `Handler.getMaxStreamedBytes`, and broke multipart uploads. `Exchange` runs the check.

**Partial indexes.** The metadata records only that an index is partial. It holds all documents, and the coordinator adds the filter from the design document to the selector.
- Rejected: the filter in the metadata. A node with an older cache, an upgraded cluster before its index audit, or an oversized definition would answer without the filter.
- Rejected: filtering in the indexer alone. The full scan during a build, and its later pages, would omit the filter.
- CouchDB 3.3.1 stores `{"$elemMatch":{"$gt":1}}` as `{"$elemMatch":{"":{"$gt":1}}}`. Among the usable indexes of one design document, it chose by name in our queries.
