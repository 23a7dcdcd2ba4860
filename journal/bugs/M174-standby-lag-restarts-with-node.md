# M174: the lag of an unreachable standby restarted with the node

**Found by** a reading of the code by a model.

**Symptom.** After a restart, `purgedb_standby_lag_seconds` counted from 0 and `complete_through` was null, so `PurgeDbStandbyLagging` could end during an outage.

**Cause.** Only the standby stored the time of the last complete pass.

**Fix.** A serving database stores a `LagOrigin`: at the start of a term, every 30 s, and after a failed pass.

**Test.** `StandbyLinkTest.lagOfAnUnreachableStandbySurvivesARestart`.

**Cost.** One hidden write every 30 s for each linked database, and one read for each status.
