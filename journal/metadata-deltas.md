# Metadata by deltas

**Problem (K16).** On 0.4.0, creating 4,750 databases slowed from 46 to 12 a second and wrote 28 GB, and the metrics response had 9 MB. Each change encoded, sent and stored the whole state, and each worker then visited all of its copies.

**Method.** Three nodes of 2 workers on 9 cores of a busy machine (load 60 on 32 cores), with a profiler; `q=8`, 16 clients, and 200 reads a second beside them. Single runs.

| Step | Creations per second | Read p99 beside them |
|---|---|---|
| Deltas in messages, appended files, and a table with running totals | 88 at first, 42 at 3,000; stopped at 3,973 after 80 s | 241 to 467 ms |
| Workers update only the copies of changed databases | 131 at first, then 170 to 269; 10,000 in 46 s | 132 to 651 ms |

After the first step, 84% of the workers' time was in `Replication.updateCopies`. With both, a node writes 0.6 GB for 10,000 databases, and its metrics have 180 kB.

| Question | Choice |
|---|---|
| A chain of deltas with base versions, or one that verifies itself? | A delta names the databases that changed since a version, and carries a hash of all. A fork, a skipped version or a restarted sender then needs no case of its own: the hash differs, and the whole state follows |
| Compare databases by reference or by content? | By a hash of their bytes. A voter's cache mixes objects from its state machine and from messages, so references would differ for ever more databases |
| A ring of former states, or of changed names? | Names. 1,024 states of 10,000 references each take 80 MB |
| Append always? | Only from 16 KiB. A small file is cheap to rewrite, and its damage never looks like a torn append |

**Remaining.** With 10,000 idle databases (40,000 copies for each worker), read p99 was 277 ms and the metrics took 4.6 s. Periodic tasks visit every copy without yielding:
`SegmentStore.runMaintenance`, `ChunkMaintenance.checkCopies`, `Compactor.runStep` and `RollbackWitnesses`. A deletion, a move, or a change of nodes or cluster properties still visits every copy,
and a deletion or an index change rewrites the files. Every message holds all nodes and cluster properties.
