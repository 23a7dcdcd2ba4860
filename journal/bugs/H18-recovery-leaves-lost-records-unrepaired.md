# H18: a copy that lost a log file converged without its records

**Found by** an independent test of storage faults, run by a model.

**Symptom.** After the copy had converged, replacing another node's disk stopped the shard until `accept-loss`.

**Cause.** Recovery compares digests, and a document's digest survives the loss of its history record. A start from a snapshot never looked at earlier segments.

**Fix.** A missing segment discards the snapshot. After a replay with gaps, a second pass finds the documents that lack an archive or a page. The copy forgets them,
and so fetches them. Damage in the middle of a log no longer counts as a replaced directory in receipts.

**Cost.** A start with a damaged log reads it twice.

**Tests.** `SegmentStoreDamageTest.forgetsADocumentWhoseHistoryRecordIsLostInReplay` and `reportsTheLossOfASegmentFileBeforeTheSnapshot`, and
`OperatorMistakeTest.lostLogFileIsNoReplacedDirectory`.
