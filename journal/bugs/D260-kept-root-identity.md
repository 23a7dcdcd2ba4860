# D260: `restore --keep` returned a kept and purged document, or omitted an unpurged one

**Found by** an independent test, run by a model. It showed the first two cases and suspected the others, which tests then confirmed.

| The document was kept, and then | The next restore with `--keep` |
|---|---|
| Purged with its conflicts | Stored their common ancestor from an earlier backup |
| Kept again, and purged | Stored the first kept root |
| Purged, and `_revs_limit` separates two backups | Stored the other backup's revision |
| Edited, and only the kept root was purged | Omitted the original's later revisions without a report |

**Cause.** [D187](D187-repeated-keep-undoes-purge.md) identified a kept leaf by one hash, that of the oldest revision of its own branch. That revision depends on the forks and the stemming in one backup, and changes when a kept root is kept.
The hash also served two purposes: a purge of a whole tree must reach every revision of it, and a purge by revision only that revision and its ancestors.

**Fix.** `KeptRoots` records the relation when it keeps a leaf, in one form for each purpose.

| Record | Content | Effect |
|---|---|---|
| Origin, as the root hash | A hash of the leaf's replicated root, or else of its [life](../timelines.md). Every backup shows the same value, and keeping again inherits it | The purge of the last leaf with that origin decides every conflict of that origin, as the end of a life does |
| Links, in the covers | From the origin to the leaf, between the leaf and the root, and from each revision of the leaf's path to its parent | A restore omits each leaf to which links lead from a revision or origin that was purged after the backup |

A leaf whose life still has other stored leaves gets no origin. A purge that leaves a linked leaf stored marks it as spared, because the operator may have removed only a duplicate.
A purge by revision now records its revisions also if it ends their life. Release 0.5.0 reads all these records and ignores the links.

**Rejected options, on paper.** Storing the whole path under new revisions needs no links, but changes the rank of conflicts and what devices receive. Links alone cannot relate backups that share no revision.

**Failed attempt.** With a replicated tree's own root hash as its origin, the purge of that tree decided ambiguous revisions without a report, which `RestoreJobTest` showed. Origins now have their own range.

**Cost.** 13 bytes for each distinct revision in the paths of the kept leaves, and 26 more for each leaf. They remain in the registry, and each change of the document writes them again: 13 KB for a history of 1,000 revisions.

**What has no fix for stored data.** If a kept leaf is purged by revision beside another of its tree, an ancestor that stemming has cut from its path is still listed, and `--keep` stores it.
Take two branches, each over `_revs_limit` edits long, and an earlier backup with the first revision of each. Both leaves are kept, and one is purged.
One revision of that backup must now stay gone, and the other must be restorable. But neither occurs in the kept leaves or in the registry, and a revision id does not reveal its descendants,
so exchanging the two changes no input of the restore. Omitting both would lose unpurged content without a report. A review [named a partial fix](../documented-bugs.md#rejected-arguments) for new data, which was not built.
The same holds without `--keep`, as the ambiguous case of a restore. `TimelinesTest.keepOmitsAStemmedAncestorOfAKeptLeafThatWasPurgedBesideASibling` is expected to fail.

**Second attempt.** The [hash of a stemmed root](../tree-markers.md) does not decide it, because both branches have the same root: that test still fails.
A hash of each branch's first revision was rejected on paper. A backup's leaf that descends from that revision may be a later fork that nobody purged, and the restore would omit it without a report.

**Tests.** `RandomKeepTest` checks histories of 60 edits, conflicts, purges, backups and restores for returned and for lost content. It failed at seed 46 before the fix, and passes 100,000 seeds.
`TimelinesTest` has each row of the first table, and both kinds of spared leaves.
