# What validations and queries may see

**Problem.** Independent tests found nine bugs of two kinds. Validations received a write as the client had sent it: before the holds, without tombstones, and with placeholders for attachments.
Queries skipped, ranked or buffered index rows, and checked their documents later or never.

## Validation

| Option | Result |
|---|---|
| Run the attachment stage first | Rejected: a refused write would store its chunks |
| Split that stage around the validation | Rejected: a third quorum read for each write |
| `ResolvedEdit`, whose constructor checks the holds and the parent and resolves the attachments | Chosen. Functions and selectors accept no other input, and the next stage gets the resolved stubs |

For a tombstone parent, passing the live winner would also stop the bypass. Functions that were written for CouchDB expect the tombstone, so they get that.

## Views

| Option | Result |
|---|---|
| Keep the page, and drop a row whose document has no leaves | Rejected: misses a purge of only the winner, an id that was created again, and every query without `include_docs` |
| Store the revision in each row | Rejected: changes the index and the message, and loads a document for each row |
| Scan again for each fetch of 128 documents | Rejected: a small result would no longer come from one state of each shard |
| Fetch up to 4 MiB without a pause, render it, and keep only the position | Chosen |

## Tests

`NoninterferenceTest` sends seeded random queries, changes only unreadable documents, and compares the responses. Its first run showed that scores under a blocking hold still depended on
the blocked documents' lengths. `BatchBoundaryTest` purges, updates and blocks documents between two batches of each kind of query.
