# N7: verify blocked the queries of its node

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** While `verify` ran with its defaults, queries of every database waited 10 s and got 503.

**Cause.** Each step reserved 10 MiB of the share for query results until it ended, although the coordinator loads no rows for it.

**Fix.** A step of `_verify` reserves no batch.

**Cost** (reasoned, not measured). That share no longer limits the concurrent steps; `--concurrency` does.

**Test.** `ResourceIsolationTest.runningVerificationStepsBlockNeitherQueriesNorBackups`.
