# N172, N173: stalled uploads delay other uploads

**Found by** an independent test of the fix of [N5](N5-couchdb-migrations-with-photos-stall.md), run by a model.

**Symptom.** Behind 300 stalled uploads on a 1 GB heap, another upload got no response within 100 s (N172). An upload that paused in a large JSON part was closed after 15 s (N173).

**Cause.** The 30 s began when an upload got its buffers, so each group held them that long. The rule for the `TRANSFER` pool used the pause of downloads.

**Fix.** Both rules count an upload's pause from the last packet that its socket received.

**That was not enough.** Each group still held its buffers for 5 s. The other upload took 59 s in one run, against 36 s before the pause was raised. The manual of 0.3.0 promised that a stalled client is closed after 1 to 5 s.

**Rejected fixes** (reasoned, not run). No timeout closes N172: for 30 s, a dead upload looks like a replicator's upload whose source pauses, and closing those was N5. Closing each later group after 1 s still leaves the first 30 s. It also endangers healthy uploads, which send no packet while they wait with a full receive window.
Shrinking the reservation of a paused upload is not enough either: it retains a partial chunk of up to 256 KiB, and 300 of those fill the share of a 1 GB heap. A fix must store partial chunks, but the format gives all chunks of an attachment one size.

**Second fix.** No stalled upload has to be closed. An upload that waits receives its body into an encrypted spool file, which needs no buffers. All unfinished uploads count as one [tenant](../fair-shares.md),
so they hold at most 75% of the share. A body that has arrived whole cannot stall, and takes its buffers from the rest. With half of the spool space in use, uploads wait as before.

**Cost** (reasoned, not measured). A waiting upload is written twice. One system call a second for each upload.

**Test.** `StalledClientMonitorTest`, with a controlled clock. `uploadMayPauseFor30SecondsInALargeJsonPart` (N173) and `uploadPauseIncludesTheWaitForBuffers` fail without the fix. `WaitingUploadTest` completes an upload behind 100 stalled ones (N172).
