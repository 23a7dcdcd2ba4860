# M13: a purged document's rows outlast `erasure_deadline` while a view is built

**Found by** an independent test on a real process, run by a model.

**Symptom.** A document was mapped early in a build, and then purged. Six deadlines later its value was still in the view's files.

**Cause.** An erasure pass first waited until the index was current, and the scan of changes reaches a purge last.

**Fix.** If that wait lasts a tenth of the deadline, the feeder removes the changed documents with a purge between two batches, and a pass rewrites the files with removed documents. The scan later adds what remains of them. That includes live documents with a purged conflict or a re-created id, so the index [answers no query](Q60-early-removal-hides-live-rows.md) until its next complete batch.

**Cost** (not measured). During such a lag, each pass scans the table of pending changes, and also rewrites the files with superseded revisions. An order still waits for the build before it is `erased`: only a complete batch advances the index's checkpoint, which retains the purge record with the id.

**Test.** `BuildErasureTest`, for a build and for a ready view that lags.
