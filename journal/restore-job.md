# Restores and deletions as server-side jobs

**Problem.** In 0.4.0 the `restore` command ordered the steps that keep purges out: merge the registry, load, freeze, merge again, recheck, publish.
The server accepted `finish` after any subset of them. The state was three name prefixes and six string properties, and wall-clock backup numbers
decided whether an order applied to a backup (N1, N311).

## State

`DatabaseInfo` has a `DatabaseLifecycle` with a sealed `DatabaseState`. The prefixes remain only as the names that `status` shows.

| Option | Result |
|---|---|
| An owner and a fencing token in the metadata | Rejected. Each takeover would cost a Raft entry, which a deletion on a full disk cannot afford |
| A transition table without cycles | Chosen. A former owner's state is refused, because no phase is entered twice |

A former owner can still run an effect. Copying covers and rules is harmless at any time. Two effects are not, so the copies refuse them:
any state for a database that serves, and a kept document after the upload has ended.

The Raft log of 0.4.0 is replayed under the new rules, and must give the same state as the conversion of the cache. So an old `BeginRestore`
creates the phase `ORPHANED`, which the job discards. It counts as frozen until then, because the log may hold its publication.

## Order of a restore

1. The job merges the live or retained registry, and stores the digest of its rules.
2. The client uploads covers, rules and erasure records of both files, which costs a second read of the backup. Before step 1, it would write the requests of finished orders to disk again.
3. The client uploads documents. Each copy applies its own rules, so the coordinator caches none.
4. The job freezes the old database. If the rule digest has changed, it scans the staging database again. It then merges the final registry and publishes.

Comparing the two databases' rules in step 4 was the first idea. It misses a rule that a former owner of step 1 stores late, so the digest is recorded instead.

A copy's ordinary merge drops only the violating leaf. A restore omits the whole document and covers the match, as in 0.4.0: the order would have purged it whole,
and after the release a device could push an uncovered revision.

`FinishRestore` copies `_security` in the same command. That replaced a loop which every change of `_security` ran.

## Which orders a file holds

A cover that names an order stands until that order's release, which needs its receipt. An order that begins during a backup leaves such a cover without a receipt.

| Option | Result |
|---|---|
| Read the receipts last | Rejected: a receipt could say `erased` although the file lacks its cover (E1) |
| Release such orders in the restore | Rejected: phases merge by maximum, so a later restore with a newer registry would find the order released |
| Omit the rules and order ids that have no receipt in the file | Chosen. The cover stays, and a newer registry adds both by union |

`BLOCKED` rules never travel; their orders scan again. A selector rule found in one shard goes to all, because its order may be half applied.

## Conflicts

Timelines make N1 and N311 one input: a purge and a creation that did not know each other. The restore lists the document, and the server refuses to publish it unless the operator
keeps or drops it. A purge during the restore is later than every creation in the file, so the last merge drops its conflicts without a report.

## Cost

`restore --replace` of 130,000 documents, 500 attachments and 20,000 purges on three nodes, alternating, on a busy machine:
7.7, 6.2 and 6.8 s in 0.4.0, and 9.0, 6.3 and 8.6 s now. The second read of the file and one metadata read for each request are the likely causes; they were not measured separately.

## Upgrade

Checked by hand: a 0.4.0 cluster was killed with a frozen restore, a loading restore, a running deletion and a retained registry.
After the upgrade both restores were discarded within 5 s, the deletion finished, and every purge and selector order still applied to the old backups.
