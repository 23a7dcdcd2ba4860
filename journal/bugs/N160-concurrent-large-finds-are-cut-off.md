# N160: concurrent large `_find` results were cut off

**Found by** an independent test of the fix of [K20](K20-find-misses-or-repeats-document.md), run by a model.

**Symptom.** On a 512 MB heap, 3 of 12 concurrent results of 100,000 documents ended in the middle of the body.

**Cause.** The reservation for a reader's keys grew without a wait, so the limit held for the sum of all results.

**Fix.** It grows only while the share is under half full. Otherwise the reader releases its batch, and waits once for the largest reservation of the `TRANSFER` pool, with which it can finish.

**Cost** (reasoned, not measured). Such readers continue one at a time, and large phrase searches and queries with attachments can wait behind them.

**Test.** `RequestResourcesTest`.
