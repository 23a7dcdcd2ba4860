# M15: RxDB stopped purging after a refusal, and never purged with `live: false`

**Found by** an independent test, run by a model.

**Symptom.** After an `unauthorized` row, status 403, or status 400 for an unpaired surrogate (M28), a device kept purged records without an error. So did a replication that was not live (M16).

**Cause.** A check waited for the push, which RxDB repeated without end, and used the replication state, which RxDB closes once it is in sync.

**Fix.** A check waits only for the running pull, for at most 10 s, and opens that state itself. Every permanent refusal is reported, and a batch with status 400 or 413 is halved until its cause is alone.

**Test.** `conformance/rxdb-purges.test.js`: "keeps and reports the write …", "purges while its uploads get 403", "purges with a replication that is not live".

**Cost.** `checkPurges()` no longer implies that the push has ended.
