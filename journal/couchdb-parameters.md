# CouchDB's parameters

A parameter that changes CouchDB's response must be applied or refused. Reading the handlers against
CouchDB's manual had left gaps, so about 100 requests with unusual parameters went to CouchDB 3.3.1
and to a three-node cluster with the same revisions, and the responses were compared.

| Finding | Decision |
|---|---|
| `?partition=x` on `_all_docs` and `_find` returned every partition. The manual omits the parameter | Applied, also to search |
| `deleted=true`, `fields` in `_changes`, `key` and `startkey_docid` in `/_all_dbs`, `rev` of a local document, `next` and `basic` in `/_session` were ignored | Applied |
| `startkey` always overrode `key`; in CouchDB the later one wins | Parameters keep their order |
| `conflicts=false` overrode `meta=true` | As CouchDB |
| `engine`, the history of a local document, and a multipart-only `Accept` of `_bulk_get` were ignored | Refused |
| The manual lists `If-Match` for attachment reads and `Last-Event-ID` for feeds, but CouchDB ignored both in these requests | Applied as the manual says |
| `sorted` and `att_encoding_info`, the two suspects, gave equal responses | Only validated |
| Several byte ranges get the whole attachment | Kept: HTTP permits it, status 200 tells the client, and 416 would break PDF viewers |

Refusing every unknown parameter was rejected: CouchDB ignores them, and clients send their own to
defeat caches. `_purge`, `_erasures` and the deletion of a database do refuse them, because there a
typing error destroys data.

`couchdb-parameters.csv` in the server's test resources has the resulting table.
