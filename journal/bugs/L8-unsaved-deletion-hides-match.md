# An unsaved deletion hides a saved match from an order

**Found by** independent tests of client histories and of erasure orders, run by a model.

**Symptom.** Deletions got 503 and reached one copy. A selector order scanned that copy, and its disk was then lost. The receipt said `erased`, and the other copies served the matches.

**Cause.** A barrier proves that a copy has every saved change, but not that all it has is saved. The change feed, backups and `_all_docs` (so `export`) had the same mistake, and an unsaved purge hides a document as a deletion does.

**Fix.** Before such an answer leaves a copy, `ChangeConfirmation` lists the copy's changes after its peers' durable cursors, through the head, cold keys included. A peer that forms a quorum with it
compares the digests, fetches what it lacks, and syncs. If no peer does, the copy declines the shard. Searches and `_find` [followed later](N147-queries-reflect-unsaved-deletions.md).

**Rejected or failed.** Waiting only for a peer's durable cursor would block every feed during a rate-limited catch-up, or while each of two full disks lacks another saved write.
Confirming only the returned rows would miss keys that an unsaved purge hides. Confirming up to a fixed sequence would miss a key that changes again meanwhile.

**Cost** (reasoned, not measured). After a recent write, a batch of `_changes`, `_all_docs` or a backup, `GET /{db}` and the documents of a search take one more round trip and wait for a peer's sync. They get 503 while a copy holds a change
that no peer can store and no other copy can answer. A sole reachable peer stores up to 1 MiB plus one document per worker below its disk reserve, so that one interrupted write does not block orders.
These fetches are outside `catch_up.max_rate`, like read repair. The node protocol has one more method and one more cursor.

**Test.** `UnsavedChangeTest`, and the mutant `CHANGE_CONFIRMATION`.
