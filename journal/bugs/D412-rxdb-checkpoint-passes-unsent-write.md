# D412: an RxDB write is never uploaded after a tab closes

**Found by** a random load in Chromium with two tabs for each device, written and run by models. It showed in 1 of about 10,000 edits, and another device stayed outdated in a way that fits it.

**Symptom.** An edit stayed on the device without an upload or a report. RxDB then also skipped each pull of that document.

**Cause.** The push checkpoint is the write time of the last event that RxDB has handled, and writes are not stored or announced in that order. If the replication ends before it has pushed an earlier write, its successor starts behind that write.
The load recorded no checkpoints, so this cause is inferred from the device's rows and RxDB's source.

**Fix.** A check gives such a document a new local revision, which starts its push. That is one which precedes the checkpoint, differs from its base and its replication state, and was not refused.

**Test.** `conformance/rxdb-purges.test.js`: "a check of RxDB uploads the edit that the push checkpoint has passed", and the creation.

**Cost.** The upload waits for the next check.
