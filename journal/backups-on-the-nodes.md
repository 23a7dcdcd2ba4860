# The nodes run the shards of a backup and of a restore

## The problem

Every byte of a repository's backup or restore passed through one command: 126 and 47 MB/s on three nodes, and no more on a larger cluster. Restoring 6 TB would have taken 35 hours.
The [first design](backup-repository.md) had chosen that, because nodes would need the bucket's credentials and the keys.

A design review also counted 15,600 lines for restore, reshard, deletion, standby, rejoin and the repository, with four merges and four loops that copy chunks. 137 of 336 bug reports named one of them.
The simulator ran a fixture in place of the commands' code.

## Options

Only the chosen options were built, so the others have no figures.

| Question | Options | Choice |
|---|---|---|
| Who sequences a backup? | A durable job on a node; the command | The command. A job would have to store keys and credentials, and the order of receipts, rules and states has had many fixes that stay as they are |
| How does a node run a shard? | Asynchronous code on the loops; the command's blocking code on a thread | A thread. The object stores block, and compression takes 17 of a task's 30 µs for each document, which must stay off the loops |
| How does the simulator run blocking code? | Threads under its control; a task without threads, which waits through an interface | The interface. `Waiter` runs the scheduler until a future is done, and a restore keeps its requests in flight as futures |
| How does the command reach a node? | Discover the HTTP addresses; forward through any node | Forward. It works behind a load balancer, and sends no password to an address that the operator did not name |
| Which node gets a shard? | A fixed copy; any copy with a free slot | A free slot, so a slow node gets fewer shards |
| What survives a failure? | A position within a shard; whole shards | Whole shards. A position would need a stored partial table, under a key that a purge must also destroy |

A task may run twice at once, so nothing fences it. Its objects have random names and count only in the command's manifest, and a restore's merges are idempotent.

Three guards followed from moving the work into a node:

- A node compares the repository's id before its first write, and the command then reads each new table. Otherwise an unmounted directory, or a copy at the same path, would give a manifest without objects.
- The tables of all tasks may take a quarter of the heap. A command that ran out of memory only failed, but a node would halt.
- The access log named the documents in the route that sent them. A task bypasses that route, so it writes its own entries.

## Results

An otherwise idle guest with 32 AMD EPYC vCPUs and one disk held all nodes and the repository. `bench/scripts/measure-backup` ran with `--documents 2000000 --workers 4 --heap 10g --shards 96`: 3 GB of JSON with a text index.
Release 0.6.0 and commit `ed114894` alternated three times. Each run started new processes, so its first backup includes the compiler's warm-up. A restore ends when every index is built. Rates are in MB of JSON per second.

| Nodes and cores of each | Mode | Backup, first | Backup, warm | Restore | The restore's command alone |
|---|---|--:|--:|--:|--:|
| 3 × 9 | 0.6.0 | 158, 139, 156 | | 65 | 31.9 s |
| 3 × 9 | The command | | 182 | | |
| 3 × 9 | The command, with `--node-url` | | 170 | | |
| 3 × 9 | `--on-nodes` | 363, 299, 322 | 482, 490, 487 | 66, 66 | 24.3, 23.9 s |
| 3 × 5 | `--on-nodes` | 298, 321, 289 | 366, 425, 393 | 58, 63, 60 | 34.0, 29.9, 31.5 s |
| 6 × 5 | `--on-nodes` | 379, 361, 310 | 528, 526, 549 | 65, 72, 67 | 38.3, 32.5, 34.8 s |

In the first three rows the command had the remaining 5 cores. A raw copy of one node's log ran at 810 MB/s in that guest.

| Target | Result |
|---|---|
| A backup at 900 MB/s | **Missed:** 487 when warm. The first backup is 2.1 times as fast as on 0.6.0 |
| A restore at 200 MB/s | **Missed:** 66, as on 0.6.0. Only the time until the database serves fell, by a quarter |
| 1.8 times on six nodes | **Missed:** 1.34 for a warm backup, and 1.12 for a restore. All nodes shared one disk, so this does not show the scaling on separate machines |
| Read p99 of 50 ms, at 5,000 requests/s, one run | Backup: 9 ms in the median second and 14 in the worst, at 418 MB/s. Restore: 35 ms, but **missed** with 291 in the worst second |
| 12,500 lines | **Missed:** these operations grew by about 2,000 lines |

The load of the last restore wrote to the database that was being replaced. The generator counted 513 failures and 2,991 wrong answers. The freeze refuses writes and the replacement discards them, which should explain both; the answers were not examined.

## Where the time goes

| | CPU of a document in all nodes | The limit on 27 cores | Measured |
|---|--:|--:|--:|
| Warm backup | 38 to 40 µs | 2.9 s | 6.2 s |
| Restore | 321 to 336 µs | 24 s | 45.5 s |

The rest of a backup includes the command's start, the scans of receipts and rules, and the sync of 2 GB; these were not timed separately.
A restore serves after 24 s and then indexes for 21 s more, with half of the cores idle on average.

**Wrong guess.** The command was taken for the limit of a restore too. It used 38 µs for each document, against 308 in the nodes. In a profile of one node on 150,000 documents, the tasks were 1% of the samples.
Each copy compresses, stores, reads back and indexes every document. At 200 MB/s, 27 cores leave 200 µs, so the target needs less work, which the next step of the design removes: fill one copy, and give the other two its records and index segments.
That is not built. A restore is durable on a quorum after each batch, and a staging database with one filled copy needs its own recovery.

`--node-url` gained nothing by itself, because the command's five cores were the limit.

## Failures on real processes

On 150,000 and 60,000 documents, a backup finished with the right count after a kill of a node, a pause of 25 s, and a kill of the node of `--url`. A restore finished after the restart of a node.
The first version moved only the polls to another URL, so the command failed in its last steps. Every request now continues through the next URL. A restore with `--replace` still needs every node at its end.

## One transfer

`RandomTransferTest` extends the model of leaves, orders and holds to deletions, repositories, standbys, both promotions and rejoins. It passed 80 seeds before the chunk loops were replaced, and found no bug.
Its rejoins have changes on one side only; `RandomHandoverTest` covers both sides. It has no attachments.

Restores of files and repositories share sealed frames and one uploader. Reshards, standbys, rejoins and held documents share `ChunkTransfer`, with eight chunks in flight for each page; its gain was not measured.

**Not built.** Frames for reshards, standbys and deletions, which still use `ChangeStream` and `RegistryTransfer`; an enforced order of frames; one conversion of orders; one merger; the resumption of a command that has ended.
The command still reads every table once for a restore's registry, which is about 5% of the bytes.

## Old formats

`LegacyCovers`, `LegacyLeafFields`, `LegacyCollisions` and `FenceHistory` stay in `model`: stored digests include their fields, so a package of their own would form a cycle.
ArchUnit rules let only `model` and the `migration` packages use them, and list the 16 classes that may call a migration. The repair of rule gaps of 0.5.0 is still in `erasure` and `backup`.
