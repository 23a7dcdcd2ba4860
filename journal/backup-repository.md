# Backup repository

**Problem.** A backup was one plaintext file of the whole database, which kept every erased patient.

| Question | Options | Choice |
|---|---|---|
| How does a purge reach old backups? | Rewrite the packs; destroy keys (Boneh and Lipton's revocable backup) | Keys. A rewrite reaches neither write-once storage nor copies |
| One key for what? | Each leaf; each version of a document | The version. A partial purge decrypts it, applies `RestoreMerge`, and stores the rest under a new key. So backups and restores share one rule, and a table needs no revisions |
| How are old matches of a selector found? | An index of hashed values in the tables; a pass over the packs | The pass, only when the rules changed, and only over superseded versions: the cluster has purged the current matches |
| Who writes the repository? | The nodes; the command | The command. Nodes would each need the bucket's credentials and the keys. One machine then limits the rate |
| What changed? | The change feed; the state scan with a start sequence | The scan. The feed omits purges, local and hidden documents. The scan visits every key in memory, and loads only the changed ones |

Only the choices were built, so the alternatives have no figures.

**Measured** once, on 9 cores of a busy machine, with three nodes, `q=128` and 200,000 documents of 1.5 kB: a full backup took 6.6 s and 201 MB, one of 4,124 changes 3.0 s and 4 MB, `verify` 3.0 s, and a restore 11.8 s.
That is 45 and 25 MB/s of JSON, against a target of 400. The JVM's warm-up is a large part at this size; no larger one was measured.

**Costs.** A table has 74 bytes for each version, and every backup rewrites all tables. The command holds the tables of up to 24 shards in its heap, and a table must stay under 2 GiB, or about 25M versions for each shard.
A changed document stores its attachments again.

**Not built.** A key service in place of directories; retention of earlier keys; a partition restored in place; packs compacted without `--full`.

**A defect that a review found.** The first incremental scan returned every cold registry entry, and so ended the current version of a document that had been purged and created again.
Later backups silently lacked it. No test had the 4,096 purges that make a key cold. `ColdKeyTest.incrementalScanOmitsTheColdEntryOfAnUnchangedDocument` now does.

## Speed

| Change | Reason |
|---|---|
| A restore reads 12 shards at once, with 48 requests in flight | One thread decrypted everything, and all 8 requests went to one shard, and so to one worker |
| Its requests are in the class `bulk`, as are the pages of a backup | They were in `control`, which has the weight of reads |
| A backup reads one shard for each core, from 8 to 24, and buffers its random bytes | Compression and encryption take three times the CPU of the server's part |

On 8 cores with 400,000 documents and a shared disk, the first and third change gained nothing: 69 and 29 MB/s before, and 67 and 24 MB/s after. The compiler took 31% of the backup command's CPU there.
**Their gain on a larger machine was not measured by itself.**

One run of `bin/scenario backup --documents 2000000 --workers 4 --rate 16300` at `12345f28`, on 32 vCPUs with 9 s of steal time:

| | MB/s of JSON | Read p99, and its worst second | Write p99 | Failed requests |
|---|--:|--:|--:|--:|
| Backup | 126 | 18 and 53 ms | 289 ms | 0 |
| Restore | 47 | 31 and 87 ms | 700 ms | 627 purges |

Both overlap the rewrite that the scenario's first order causes, and the three nodes share one disk of 1.6 GB/s with the repository. A restore at 400 MB/s would write over 2.4 GB/s to it, because new segments are zeroed first.

**Open.** The target of 400 MB/s is missed. All pages pass through one node, and each copy indexes while it restores, which was 29% of a node's CPU in a profile.
The purges failed in another database, with a p99 of 10 s. Their cause was not confirmed: only purges failed, which suggests the refusal for an overdue eraser. It is unknown whether the former concurrency had it too.
