# Ambiguous erasure orders

An order cannot be undone. In 0.2.0, `{"$or":[{},{}]}` purged a whole database, the last of two repeated members won, collation
equality selected other patients, and a spreadsheet's id list purged nothing and reported success.

## Empty branches

Checking the normalized condition is not enough: normalization drops the empty operand of `{"$and":[{"type":"visit"},{}]}`, which
widens the order to every patient. The check therefore walks the JSON. It also refuses what other languages make of a missing
variable: `null`, an empty array, an empty pattern.

## The bound on matches

| Option | Why not |
|---|---|
| Stop purging at the bound | The first 1,000 documents are gone |
| Count within the request | A scan of a large database outlasts any HTTP timeout |
| Count only in the background | A mistake on a small database gets 202 |
| **Count for 5 s in the request, then in the background** | Chosen |

The count retains up to 1,024 matches and its position in the change feed, so an ordinary order scans the database once.

## Id lists

Spaces, quotes and commas are valid in ids, so trimming every line could purge another document. A padded line has two candidates,
and a dry run tells which the database knows. A header is never guessed. Of 64 generated variants of a plain list and a CSV table, 59 gave
the same ids and 5 were refused with their cause: two empty files, a header alone, a Markdown fence, and a decomposed id. None was misread.

Over HTTP an unknown id is still purged, because that keeps a device from uploading it later. The receipt counts such ids.

## Lost disks

The metadata recorded that a node was removed, but not how. It now records the erasure, not the loss, so a node that an earlier
release removed is named in receipts although it may be clean. The test also found that an order waited for a node that was being
removed as lost. A disk that is replaced without any declaration remains unknown to the cluster.
