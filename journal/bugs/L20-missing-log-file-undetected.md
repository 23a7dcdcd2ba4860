# L20: a missing log file or an empty worker directory went unnoticed after a reboot

**Found by** an independent test of storage faults, run by a model.

**Symptom.** A single node answered 404 for saved documents, accepted a purged revision, and reported convergence.

**Cause.** Without the marker, a missing last segment looked like the end of the log. Nothing outside a worker's directory recorded that its store existed.

**Fix.** The manifest names the end of each segment before its first commit. A start reports a loss unless the segments reach that end without a hole, and
keeps the evidence until the loss is committed. An empty worker directory is found by its store id (`L19-failed-mounts-lose-saved-writes.md`).

**Rejected.** Looking only for holes misses the loss of all trailing files.

**Cost.** Two syncs of the manifest for each new or reused segment, ahead of its use (not measured). The loss of a segment that was still unused also counts,
because nothing shows that it was.

**Tests.** `SegmentStoreDamageTest.reportsTheLossOfAnySegmentFileAfterAReboot`, and `OperatorMistakeTest.metadataProvesTheLossOfAllWorkerDirectoriesAfterAReboot`.
