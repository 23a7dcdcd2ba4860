# M16: The RxDB helper never purges with `live: false`, and reports no error

**Found by** an independent test, run by a model. It needs plain use.

**Cause and fix.** It shares both with other bugs: [RxDB stopped purging after a refusal, and never purged with `live: false`](M15-rxdb-checks-wait-for-uploads.md).

**Test.** `conformance/rxdb-purges.test.js`: "keeps and reports the write …", "purges while its uploads get 403", "purges with a replication that is not live".
