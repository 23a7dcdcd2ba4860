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

**Costs.** A table has 74 bytes for each version, and every backup rewrites all tables. The command holds the tables of eight shards in its heap, and a table must stay under 2 GiB, or about 25M versions for each shard.
A changed document stores its attachments again.

**Not built.** A key service in place of directories; retention of earlier keys; receipts that name repositories; a partition restored in place; packs compacted without `--full`.

**A defect that a review found.** The first incremental scan returned every cold registry entry, and so ended the current version of a document that had been purged and created again.
Later backups silently lacked it. No test had the 4,096 purges that make a key cold. `ColdKeyTest.incrementalScanOmitsTheColdEntryOfAnUnchangedDocument` now does.
