# J37 to J40: review of weakened tests

**Found by** a reading of the history by a model. A model that had made none of the changes reviewed them.

| Test | Change | Verdict |
|---|---|---|
| J37, history checker | An unsorted `_find` may list a changed document anywhere | Sound. The reference documents it, and the order of all other rows, duplicates and foreign rows are still checked, with a case that must fail. It does not check that the changed ones are last |
| J38, `DiskFaultTest` | Two cases load the full history | Sound. The load only makes the copy find the damage, which both cases still wait for. No assertion changed |
| J39, `MonitoringTest` | It omits `purgedb_standby_lag_seconds` | Right without a standby, but no test was left. The scenario `regions` now requires the series on both clusters |
| J40, `ScenarioTest` | `--report-only` | It waives latencies, durations and shares of successful requests, which depend on the machine, so they are no tests. Assertions on answers and data remain. A restarting node cannot answer, so `rolling-upgrade` rightly omits only that node's seconds |
| K10, `ErasureBackpressureTest` | An expected failure became a pass | [Restored](K10-erasure-on-slow-disks.md) |
| `FullDirectoryTest` | It no longer awaited a requested compaction | Restored as a second test, which passes |
| `SearchHitOrderTest` | It lost its page of 10 of 30 hits | Restored as a second case, which passes |
| `StandbyFixture` | A cut link also dropped the delayed duplicates of earlier messages | Restored. The tests that use the fixture pass with such duplicates |
