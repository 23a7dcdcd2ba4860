# N147: searches and `_find` reflected the unsaved deletions of one copy

**Found by** an independent test of the clients, run by a model.

**Symptom.** Deletions got 503 and reached one copy. Both queries then counted 1,976 of 3,000 documents, and after that disk was replaced 2,936, with no write between.

**Cause.** The [confirmation of scans](L8-unsaved-deletion-hides-match.md) left them out, because they keep no position. But their answers must not be undone either.

**Fix.** Both wait for the confirmation.

**Cost** (reasoned, not measured). After a recent write to a shard, each phase of a search and each batch of `_find` takes one more round trip and waits for a local and a peer's sync.
Concurrent queries share it. The published search latencies predate this. Both queries now also get the 503 of [N62](N62-scans-fail-with-full-peer.md).

**Test.** `UnsavedChangeTest.deletionThatFindOmittedSurvivesTheLossOfItsCopy` and `deletionThatASearchOmittedSurvivesTheLossOfItsCopy`.
