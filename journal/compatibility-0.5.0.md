# Compatibility and the release archive of 0.5.0

Release 0.5.0 changes the data format, the erasure rules and the indexes, and the checked-in data of earlier releases holds few documents.
These checks therefore used builds of the releases themselves. The new server was the release archive of `6cdfff9e`, unpacked outside the checkout, with three nodes.

## Data and backups

Each release stored 20,000 documents with updates, tombstones, conflicts, attachments of up to 600 KB, local documents, two indexes and a user. It then purged ids and single leaves, re-created 20 ids,
and completed an order by ids and one by selector. 0.3.0 and 0.4.0 also stored a partitioned database of 5,000 documents.

After each step, a script that is not checked in replicated the purged documents again, and compared these with the old release's answers: every leaf with its history and attachments, `_all_docs`,
the local documents, counts, settings, 30 `_find` results, 30 search counts, the receipts' states and the user's access. It then ran `verify`.

| Release | Leaves | Start on its directories | `restore --replace` of its backup | Restore into a new cluster, with its registry export |
|---|--:|---|---|---|
| 0.1.0 (`f8cd546`) | 19,962 | Identical | Identical | Identical |
| 0.2.0 (`2367378`) | 19,962 | Identical | Identical | Identical |
| 0.3.0 (`2787318`) | 24,668 | Identical | Identical | Identical |
| 0.4.0 (`ed9c8653`) | 24,668 | Identical | Identical | Identical |

The new `verify-receipt` accepted receipts that 0.3.0 and 0.4.0 had signed. The old nodes were stopped cleanly; a log that a crash had torn was not tried.
The first restores into a new cluster failed with a usage error, because the backup page did not show that `--confirm-registry-time` takes a value.

## Programs for 0.4.0

Of the 150 tests in its conformance suite, 144 passed and 4 were skipped, against an archive from shortly after `353a83b3`.
Two failed because they expect the refusal of a `validate_doc_update` function, which is now stored and applied. The changelog lists that change.

The examples of its getting started, data layout and security pages, and its `purge-consumer.mjs`, worked.

## The archive

The examples of the README, of getting started and of the JavaScript views worked as written, on other ports.
`bench` ran the main workload on 30,000 documents for 30 s at 2,000 requests/s, without a failure or a wrong answer, and `verify` passed. The machine was busy, so its latencies are not reported.
