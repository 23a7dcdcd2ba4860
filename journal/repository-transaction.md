# A repository backup as a transaction

**Problem.** Independent tests, run by models, found 14 bugs of the repository. It reused the logic of a single local file: it filtered states that no later scan
returned, assumed that a failed upload never arrives, and took a hash key and a path for identities.

| Question | Options | Choice |
|---|---|---|
| What makes a late manifest harmless? | A conditional PUT; a version that is never reused | The version. Not every server has conditional writes, and they would not stop a manifest that arrives after its packs were deleted |
| What records an aborted backup? | A marker in the repository; the key directories | The key directories, which are local and locked. A backup writes its new key, destroys those of unfinished backups, and only then deletes their objects. A manifest without a key is skipped |
| When is a damaged manifest skipped? | Never; while an earlier key exists | The latter. Success is reported only after the earlier keys are destroyed |
| What identifies the source? | The `uuid`; the database id; the cluster id | The cluster id, or the link to a standby. The others change with each restore. A manifest of 0.5.0 has none, so its source is the database that lists the repository |
| A version that is ambiguous or unreadable | Fail; destroy it; retain it | Retain it, commit the rest, exit with 1, and keep `purged_through`. Failing blocks all purges, and a pack may still be replaced from a copy |
| A cover that only the repository has | Apply it; drop it; report it | Report it. It may be a test cluster's purge, or a real one that a restore lost, and nothing tells them apart |

The format is unchanged, except for optional members of the manifest. So 0.5.0 still reads and extends the repository, and the next backup of 0.6.0 is then full again.

**A wrong first design** looked for foreign covers after it had applied the registry to the earlier versions. A full backup ends every current version, so that destroyed the live documents in all but the newest backup.

**A defect that `RepositoryDifferentialTest` found** in 12 of 80 seeds, and in none of the first four: covers were applied to a current version only if its key had two.
A purge of the whole document during the same scan adds no second version, so its content stayed decryptable. `-Drepository.seeds=N` runs more seeds.

Only the choices were built, and their cost was not measured.
