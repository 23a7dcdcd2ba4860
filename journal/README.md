# Journal

Each entry records one design decision or measurement: the problem, the options with their numbers, and what failed. It describes the code of its time; the [manual](../README.md#documentation) describes the current release.
[`bugs/`](bugs) has a report for each bug.

## Purges and erasure orders

- [A purge waits for the witness file](witnessed-purges.md)
- [A recorded bound for stemmed ancestors](ancestry-bound.md)
- [The cost of erasure rules](cost-of-erasure-rules.md)
- [Chunks wait until the rules have tested their write](deferred-chunks.md)
- [The purge helpers record what the server has seen](device-records.md)
- [Erasure orders and the purge feed](erasure.md)
- [An exemption records the revision that was still a leaf](exemption-generation.md)
- [Erasing one patient without touching the others](field-index.md)
- [Suppression entries of 0.3.0 and 0.4.0 stay where they are](legacy-suppression.md)
- [Legal holds live in the metadata, and copies enforce them](legal-holds.md)
- [An order records the leaves that a hold covers](held-leaves.md)
- [A tree records its root or its creation token only when it needs one](tree-markers.md)
- [Fence numbers for selector orders](order-fences.md)
- [Ambiguous erasure orders](order-input.md)
- [Ranges and arrays in the selector of an order](order-ranges-and-arrays.md)
- [Orders at 300 a second](order-rate.md)
- [Orders as jobs, with a decision chosen by Paxos](orders-as-jobs.md)
- [Requests that overlap a purge take effect in either order](overlapping-requests.md)
- [Purges on devices](purges-on-devices.md)
- [Receipts name the holders that they do not cover](receipt-holders.md)
- [Sharing `max_pinned_size`](pinned-bytes.md)
- [Proof of an erasure](receipt-proof.md)
- [The purge registry on disk](registry-files.md)
- [Testing a leaf against any number of rules](rule-index.md)
- [Erasure rules between copies and in queries](rules-between-copies.md)
- [A rule is a hidden record whose every change is a purge record](rules-in-the-purge-log.md)
- [Stemming without false conflicts](stemming.md)
- [Suppression entries](suppression-entries.md)
- [A purge by revision in two phases](two-phase-purge.md)

## Replication and metadata

- [One state, one merge, and pull-only anti-entropy](anti-entropy.md)
- [Barriers, idle shards and the heal](barriers-and-catch-up.md)
- [Closing a database before it loses its name](closing-a-database.md)
- [Commit notices](commit-notices.md)
- [One declaration for the properties of a database](database-properties.md)
- [Forwarded and hedged reads](forwarded-reads.md)
- [Searches during a heal, and the rebuild of a node](heal-and-rebuild.md)
- [Rebuilds and moves by stored records](record-transfer.md)
- [Index segments for a new copy](segment-transfer.md)
- [The batch path: what a load can save](batch-path.md)
- [Containers and Kubernetes](containers.md)
- [Nodes that return after they were declared lost](lost-nodes.md)
- [Two copies that lost saved state](lost-state.md)
- [Documents with many conflicts or covers](many-conflicts.md)
- [Metadata by deltas](metadata-deltas.md)
- [One metadata history through operator mistakes](metadata-history.md)
- [Placement](metadata-placement.md)
- [The metadata group on MicroRaft](metadata-raft.md)
- [Moving copies and replacing voters](moves.md)
- [One record of slow peers](peer-health.md)
- [Routing queries by load, and wider placement](placement-width.md)
- [Read repairs beside a slow copy](repair-storm.md)
- [Rollback witnesses (K5)](rollback-witnesses.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Routing hash, shard-aware clients and partitions](routing.md)
- [Shorter reads](shorter-reads.md)
- [Clients leave a slow node](steering.md)
- [Transport between nodes, and file access](transport.md)
- [Verifying copies](verify.md)
- [Who admits a write](write-routing.md)

## Storage

- [Latency on data larger than the page cache](cold-data.md)
- [Compression of documents](compression.md)
- [Device writes: zeros, the disk queue and the commit rate](disk-writes.md)
- [Encryption at rest](encryption.md)
- [A key for each use of a log segment](segment-keys.md)
- [Rotating the cluster secret](secret-rotation.md)
- [Declared erasure fields, and the search by reference](declared-fields.md)
- [One flush for all workers](group-commit.md)
- [The heap of the key table](key-table-size.md)
- [Compaction of any segment](selective-compaction.md)
- [Storage: the layout of the log](storage-log-layout.md)
- [Storage: restart time and compaction pace](storage-recovery-and-compaction.md)
- [Storage: CPU per request](storage-speed.md)

## Indexes and queries

- [What validations and queries may see](checked-inputs.md)
- [Indexes on array elements, and aggregates](element-indexes-and-aggregates.md)
- [Index liveness, commits and erasure](index-consistency.md)
- [The indexes' heap, disk and device writes](index-density.md)
- [Index work under the scheduler](index-scheduling.md)
- [Index format and speed](index-speed.md)
- [JavaScript functions and views](javascript-and-views.md)
- [JSON indexes](json-indexes.md)
- [Pair terms and the segment version](pair-terms.md)
- [Partition feeds](partition-feeds.md)
- [Phrases](phrases.md)
- [Fan-out queries](queries.md)
- [Query routing](query-routing.md)
- [Positions and ranking](ranking.md)
- [Score bounds, bitmaps and the execution of a search](search-execution.md)
- [A cache for searches, and what else lowered their CPU](search-cache.md)
- [Searches as clinicians type them](clinical-search.md)
- [Plain text, stems, synonyms and names by sound](typed-search.md)
- [Replacing an index without an outage](index-replacement.md)
- [One feed for consumers](event-feed.md)
- [An oracle and a second engine check the searches](search-checks.md)
- [One read of a record for all indexes](shared-index-reads.md)
- [Searches on large indexes](search-at-scale.md)
- [Search latency and cost](search-latency.md)
- [The fixed cost of a search, and batches](search-batches.md)
- [Value columns for sorts, ranges and facets](value-columns.md)

## Backup, restore and standby

- [Backup repository](backup-repository.md)
- [The nodes run the shards of a backup and of a restore](backups-on-the-nodes.md)
- [Keeping the purges of a deleted database](database-deletion.md)
- [A released order after a restore](discarded-history.md)
- [The merge of a rejoin](rejoin-merge.md)
- [A repository backup as a transaction](repository-transaction.md)
- [More shards](reshard.md)
- [Restores and deletions as server-side jobs](restore-job.md)
- [Restoring without resurrection](restore.md)
- [Standby cluster](standby.md)
- [Timelines: ordering purges and creations between clusters](timelines.md)

## API and security

- [Access log](access-log.md)
- [Where the bytes of attachments go](attachments.md)
- [Users, revocation and password hashing](authentication.md)
- [Replication with clients](client-replication.md)
- [CouchDB's parameters](couchdb-parameters.md)
- [Validation by a selector](declarative-validation.md)
- [One pipeline for clients' edits](edit-pipeline.md)
- [The HTTP layer](http-layer.md)
- [Sign-on with JSON Web Tokens](jwt.md)
- [Rights in one partition](partition-rights.md)
- [The status page's session and stale data](status-page.md)
- [TLS](tls.md)
- [Every tombstone of a user is final unless it names a survivor](user-tombstones.md)

## Latency, CPU and memory

- [Admission and overload](admission.md)
- [The CPU scheduler](cpu-scheduler.md)
- [One CPU budget for long work](cpu-budget.md)
- [Stalls when a zone fails and returns](zone-return.md)
- [Headroom for the loss of a node](failover-headroom.md)
- [Fair shares for queries (G11)](fair-shares.md)
- [Garbage collector and heap size](garbage-collector.md)
- [Read latency through faults](latency.md)
- [Point reads beside expensive requests](limits.md)
- [The memory budget](memory-budget.md)
- [Why a shorter request path saved no CPU](request-cpu-cache-misses.md)
- [CPU per request in 0.5.0](request-cpu.md)
- [The request path under load](request-path.md)
- [The first seconds after a restart](restart-latency.md)
- [Where a restart spends its time](restart-time.md)
- [Catch-up and moves with slow round trips](slow-round-trips.md)
- [The write tail](write-tail.md)

## Testing

- [The clinical workload](clinical-workload.md)
- [Failed syncs, torn blocks and freed blocks](device-faults.md)
- [Fault tests on real processes](fault-tests.md)
- [History checks for standing orders](history-checks-for-standing-orders.md)
- [The load generator](load-generator.md)
- [Request classes in the open loop](open-loop-classes.md)
- [Operator mistakes and reported state in `faults`](operator-faults.md)
- [The deterministic simulator](simulator.md)
- [Reliability and duration of the test suite](test-reliability.md)
- [Why the test suite failed on a slower machine, and how its steps are ordered](test-suite-time.md)
- [The simulator and its fixtures as modules](test-support-module.md)

## Measurements and release checks

- [The first working version](baseline.md)
- [Compatibility and the release archive of 0.5.0](compatibility-0.5.0.md)
- [Dropping feature level 5, and the upgrade from 0.6.0](feature-level-7.md)
- [What the fixes of 0.6.0 cost](cost-of-0.6.0.md)
- [Promise check of 0.7.0](promise-check-0.7.0.md)
- [Release check of 0.6.0](release-check-0.6.0.md)
- [Do the bugs of 0.3.0 and 0.4.0 stay fixed?](earlier-bugs-0.6.0.md)
- [The bugs that release 0.5.0 documented](documented-bugs.md)
- [Review of the tests and guarantees that 0.6.0 changed](review-of-changed-tests.md)
- [Measurements of 0.2.0](measurements-0.2.0.md)
- [Measurements for 0.3.0](measurements-0.3.0.md)
- [Measurements for 0.4.0](measurements-0.4.0.md)
- [Measurements of single parts](measurements.md)
- [The release check of 0.3.0](release-check-0.3.0.md)
- [Sixty nodes, and the targets that were missed](scale.md)
- [Single requests, compared with 0.2.0](single-requests-0.3.0.md)
- [Sixty nodes with 0.3.0](sixty-nodes-0.3.0.md)
- [Sixty nodes with 0.5.0, on data larger than the page cache](sixty-nodes-0.5.0.md)
- [The targets of 0.3.0](targets-0.3.0.md)
- [Where the time goes on sixty nodes with 400M documents](where-the-time-goes.md)
- [The CPU of a search on a node with 20M documents](search-at-density.md)
- [Where a search runs, and how many rounds it takes](search-threads.md)
