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

**Costs.** A table has 74 bytes for each version, and every backup rewrites all tables. The command holds the tables of eight shards in its heap, and a table must stay under 2 GiB, or about 25M versions for each shard.
A changed document stores its attachments again.

**Not built.** A key service in place of directories; retention of earlier keys; receipts that name repositories; a partition restored in place; packs compacted without `--full`.
