# Promise check of 0.7.0

An independent test, run by a model that wrote none of the product code, checked the features and fixes that followed 0.6.0.
It ran real processes on one shared machine, at a load average of 50 to 150 on 32 cores. So it checked answers, and no latency or rate.
It ran while the release was being built: each result names its commit, and **none is from the final commit**.

## Method

Each group of four documents has one writer, which repeats a request until its outcome is known. So each document has a total order of states.
Nine writers update, purge, create again, replay purged revisions, and submit orders by ids and by selector. Nine readers use `GET`, `_bulk_get`, `_all_docs`, `_changes`, `_find`, and searches by word, phrase and facet, through random nodes.
A checker then requires of each recorded answer a state that was current during the request, and of `GET` that it never goes back.

Each run ends with a listing of all documents, the search counts on each node, `verify`, `verify --quick`, and `search-files` for the ids, words and values of purged documents.
That search first had to find the words of live documents in both the log and the indexes.
The checker itself had no test with an injected defect.

| Commit | Nodes | Faults and changes | Checked states | Of purged documents | Violations |
|---|---|---|--:|--:|--:|
| `0e0f99dc` | 3, encrypted and compressed | Five empty disks, with the target or a source killed or paused during the record transfer; a rollback, an expiry, a key rotation, a kill of all | 70,423 | 8,999 | 0. The final file search did not finish (T701) |
| `887b9e81` | 3 | Upgrade from 0.6.0 | | | A node of 0.6.0 exited (T704) |
| `9536a5a7` | 3, partitioned, without attachments | Upgrade from 0.6.0, a return to it, the raise, encryption with kills during the rewrite, two empty disks | 152,768 | 36,551 | 0, and `grep` found no plaintext |
| `ee911c63` | 6, direct reads, width 4, batched searches | Pauses, cut and stalled links, an empty disk, a rollback, moves with a kill | 84,585 | 14,274 | 0 |
| `35d70dba` | 3 | Four empty disks with segment transfer, two index replacements, a compaction, a key rotation, a rollback, a kill of all | 122,552 | 18,424 | 0 |
| `ea3049af` | 3, with an event consumer | Backups on the nodes with a kill or a pause, an empty disk, the consumer's expiry, a secret rotation, a reshard, a kill of all | 129,926 | 12,566 | 0 |
| `69b9b0fb` | 3, compressed, with attachments, batches and a view | Upgrade from 0.6.0, the raise, encryption of one node, two empty disks, a kill of all | 38,817 | 4,769 | 0 |
| `69b9b0fb` | 3, with 612,000 documents on each worker, and batches | Repeated pauses, a compaction with a kill, an empty disk | 16,853 | 1,262 | 0 |
| `c7efbfb3` | 3, compressed, with batches and a view | An empty disk, a rollback | 12,540 | 1,101 | 0 |

At `ea3049af` the consumer's mirror equalled the database, and each of 24,000 documents that the repository restored had a state from the time of its backup.
From `35d70dba` on, each run searched the files for all of its 6,504 to 50,779 texts. The two runs before searched for samples of 1,000.

In both runs of `69b9b0fb`, on six cores, the last orders became `erased` about 165 s after the cluster had converged, and owed `erase_index` meanwhile. The checker allowed 180 s after `verify`, so it reported nothing.
That fits the pause after a slow rewrite, which `d46a7623` has since bounded. The smaller run of `c7efbfb3` took 38 s.

## Checked

| Promise | Evidence beside those runs |
|---|---|
| Saved writes survive, reads and queries are current, and a purged revision never returns, also during transfers | |
| Copies and indexes converge | |
| No file holds a document once its receipt says `erased`, or after `erasure_deadline` | Also searched between the faults; for a replaced index; and for superseded matches with `_erasure_fields` declared early, late, with a gap, and across a reshard or restore |
| Matches, order, paging, counts, ranges and BM25 are those of the manual | 480 random queries at `35d70dba` against a brute force over 20,000 documents, after a load, purges, a compaction and a restart, and 240 at `c7efbfb3` on three nodes with partitions. 900 earlier queries, some in partitions, agreed in all but the scores, for which the brute force was still wrong |
| Plain text, stems, phonetics and synonyms | About 80 cases from the manual and 300 random texts. A blocked, purged or foreign document does not change `fuzzy_terms` |
| A held revision outlasts restores, and is erased with its hold (D402, D382, D313) | 25 random histories over three one-node clusters, with purges, further orders, replaced holds and reshards |
| A receipt names unconfirmed consumers and repositories (F603, F604, R317) | 17 and 3 variants. After `restore --replace` of another cluster's file, a receipt omits that cluster's repository, as the manual says |
| Counts omit blocked documents (N511) | Six kinds of holds, each through eight steps |
| Creation tokens (D156), and `--keep` (N410) | 9 and 6 variants, through the API |
| The event feed delivers changes, purges and holds | 40 random histories with expiries, reshards and restores, on one node |
| F605, F606, F610, F611 | Overlays, a `noexec` directory, 20 kinds of feeds at SIGTERM, and three forms of `X-Forwarded-For` |
| Key files, encrypted backups, receipt keys and cluster settings refuse bad input | Byte order marks, CRLF, wrong and short keys, truncated files, wrong types |
| Both releases run in one cluster, and a node can return | At `ed114894`: edits, users, holds, orders, restores, reshards, searches and repositories through each release, then `verify` on 0.6.0 |

## Partly checked

| Promise | Limit |
|---|---|
| Pair terms are erased | They hold numbers, so no file search can find them. Their words were absent, and `verify` compared the pairs |
| Rollbacks are detected (K5, F601) | The earlier script of K5 now gets 503, and witnesses on `tmpfs` and overlays are refused. No run lost the witnesses of several nodes |
| Steering and routing by load | They were on in each run at level 7. Nothing measured where the requests went |
| Bugs of 0.5.0 stay fixed | 34 of their scripts ran, at several commits, and all passed. The other scripts, and those of earlier releases, did not run |

## Not checked

- Containers, and every change after `c7efbfb3`.
- Placement width 8, `connection_mode: per_worker`, adding and removing nodes, power loss, and damaged sectors.
- Standbys (M451), buckets, key services, the status page (F602), D318, F607, F608, F609 and J18.
- The 10 seconds for bodies, and every promise about latency or throughput.

## Finds

| Id | Symptom | State |
|---|---|---|
| T707 | `erase --selector` dropped a repeated member of its file, and erased 20 documents where 10 matched both conditions. `export --selector` widened in the same way. It is F602 in a new command | [Fixed](bugs/T707-selector-file-loses-a-repeated-member.md); its author, not this check, ran the script again |
| T704 | At feature level 6, one attachment above 4 KiB through an upgraded node made both nodes of 0.6.0 exit, in a database with a selector order. The request for its chunks carried a tree marker of level 7 | Fixed and verified. The upgrade test had no such write |
| T702 | An order that waited for a consumer became `erased` without `unconfirmed_consumers` once its database was deleted | Fixed and verified |
| T700 | `search-files` reported no match for a padded or quoted id, for input in Latin-1, and for a text that a client had sent with JSON escapes | Fixed and verified. A text across two chunks of an attachment is a documented limit |
| T705 | `text=hypertension` found `hypotension` | Fixed and verified: only a word that no document has is corrected |
| T701 | `search-files` took one pass for each text, and did not finish the texts of one run in over three minutes for 74 MB | Fixed and verified: 50,779 texts took about a minute |
| T706 | Over 256 words of `text` got an error with an offset into an internal query, the synonym rule `a =>` was accepted, and the manual omitted that proximity counts the boundary of an array element | Fixed, or documented |
| T703 | `restore --keep` returns a purged document that has a creation token and a stemmed backup | Open, as part of [N410](bugs/N410-keep-returns-purged-content.md), with an expected-failure test |

Only the run with both releases, large attachments and an order showed T704. A sweep of all features through a mixed cluster takes two minutes, and is the cheapest check of a new format.

The brute force first disagreed with the scores by up to 2%. The manual was imprecise in two details: the average length is rounded to an integer first, and any id with a colon adds 1 to the length.

## Reviews of changed tests

| Test | Verdict |
|---|---|
| `IndexFixture` without the search cache, `MetadataStateMachineTest`, `RepositoryTest`, `RandomRestoreTest`, `LaterOrderFilterTest`, `OverlappingOrderTest`, `DiskFaultTest`, `LostDiskTest`, `SearchAfterCatchUpTest` | As strict |
| `TextSearchTest.definitionsFollowUpdateDeletionAndPurgeOfTheDesignDocument` | As strict, given that a replaced index now remains for a minute |
| The test of J18 in `StaleCacheTest` | Weaker, because it first delivers a peer's response. The former expected failure was restored beside it |
| `OperatorMistakeTest.loseBothInstancesOfAWrite` | Stricter |
| `EncryptedStoreTest.compactionDestroysTheKeysOfAFileBeforeItsReuse` | It had dropped the final purge and its assertion, which were then restored |
