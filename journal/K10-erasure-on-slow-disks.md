# Purged bodies outlive the deadline on slow disks

**Found by** a simulation, and by a rerun of `ErasureBackpressureTest` with other seeds, both by a model.

**Symptom.** With three slow disks, a purged body stayed for up to 20.5 s, in 6 of 10 seeds.

**Cause.** One short or empty round ended a worker's limit on unerased purges. All the purges that the three copies had refused then entered through that one.

**Fix.** The limit lasts 15 s beyond the last overdue round, which exceeds the request timeout. Meanwhile each period has an unpaced round, and the limit follows its rate.

**Cost** (reasoned, not measured). For those 15 s, three times as many rounds.

**Test.** `ErasureBackpressureTest`, which now runs eight seeds.
