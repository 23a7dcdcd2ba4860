# A deposed leader grants a stale lease

**Found by** an independent test of topology changes, run by a model.

**Symptom.** A leader whose incoming messages were delayed served a user whom its successor had revoked.

**Cause.** MicroRaft 0.7 adds a linearizable query to the round in flight, so responses from before the query confirm it.

**Fix.** `RaftVoter.read` keeps one query in the library, and later callers share the next. MicroRaft 0.9 has a fix too, but was not tried: `RaftMessageGuard` depends on the handlers of 0.7.

**Cost** (reasoned, not measured). A read waits for up to two round trips instead of one.

**Test.** `DelayedCommandTest.responsesSentBeforeReadDoNotConfirmIt`.
