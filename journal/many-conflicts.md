# Documents with many conflicts or covers

## Problem

One record held all leaves and covers of a document, so each edit wrote them all again. By calculation, 1,000 conflicts of 1.5 KB
wrote over 750 MB on each copy. Purges of unknown revisions grow the covers in the same way, and no watermark drops those.

## Options

| Option | Result |
|---|---|
| Let the waiting revisions of one id share a proposal | Abandoned before it ran. It helps only concurrent edits, and each of those first reads the whole document for its suppression test |
| Store bodies like attachment chunks | Rejected on paper: every superseded body would need a hidden purge record |
| **Pages of leaves in the key's chain** | 6.3 MB for the first 500 conflicts and 6.7 MB for the next 500 |

Compaction moves a page without its document record. The newest record of a key is always live, so the head of the chain is the highest position
among the document record and its pages, and every moved record links to that. With a link to the moved page instead, the crash tests fail.
1,500 simulator seeds passed with pages from two leaves on; the release uses them from eight.

Unknown revisions are limited to 2,000 for each id. Only guesses reach that number, and `"*"` covers them in three bytes.

## What remains

Each edit still reads all leaves. A purge starts a new chain and writes all remaining pages, so purging many conflicts one request at a time is still quadratic.
