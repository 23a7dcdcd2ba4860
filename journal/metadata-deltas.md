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

## Idle copies

With 10,000 idle databases a worker has 40,000 copies. Periodic tasks visited all of them in one task each.

| Task | Share of an idle node's CPU | Change |
|---|--:|---|
| Registry jobs, the eraser, and the sums of compaction and snapshots | 26% | `ShardActivity` lists the copies with unfinished work, and keeps the sums of the others |
| The test for intact peers | 8% | It tests the busy copies, and each distinct replica set once |
| Index polls, and the check of chunks | 7% and 6% | A bounded number of idle ones in each period (`RoundRobin`) |
| The counter of the witnesses | 4% | A count of changes replaces the sum of all sequences |

Each store could instead have woken its indexes. But an index also has deadlines of its own, so that needs a timer queue too, and a missed wake-up would delay an erasure for ever.

Single runs on three nodes of 2 workers and 8 reserved cores, with a profiler and 500 reads a second. The control is an echo in the client, whose p99 was 2 to 4 ms when idle, and 18 to 29 ms during the creation.

| Read p99, ms | Before | Idle copies skipped | Deletions too |
|---|--:|--:|--:|
| Without the databases | 9.8 | 29 | 7.1 |
| During their creation (and its seconds) | 352 (64) | 82 (51) | 64 (54) |
| Idle (and the cores of all nodes) | 254 (2.4) | 6.1 (0.75) | 3.9 (0.58) |
| During scrapes of the metrics (and the seconds of one) | 429 (3.3) | 14 (1.2) | 13 (1.0) |
| During three deletions | 1,777 | 2,168 | 32 |
| The 8 s after the kill of a node, and the next 10 s | Not run | 362, 5.4 | 3.1, 5.1 |

The first attempt at deletions dropped only the copies of that database, and still had 1,287 ms. A deletion also sets a cluster property, and any change of those visited every copy. Only the registered store matters to a copy.
That run also had 225 ms after the kill, so the last column may be luck: the loss or return of a peer still visits every link once.

**Remaining.** A move, a change of nodes and the probe of `status` visit every copy in one task. A deletion or an index change rewrites the files. Every message holds all nodes and cluster properties.
An empty copy takes about 14 KB of heap.
