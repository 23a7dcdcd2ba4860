# Purged bodies outlive the deadline on slow disks

**Found by** a simulation, and by a rerun of `ErasureBackpressureTest` with other seeds, both by a model.

**Symptom.** With three slow disks, a purged body stayed for up to 20.5 s, in 6 of 10 seeds.

**Cause.** One short or empty round ended a worker's limit on unerased purges. All the purges that the three copies had refused then entered through that one.

**Fix.** The limit lasts 15 s beyond the last overdue round, which exceeds the request timeout. Meanwhile each period has an unpaced round, and the limit follows its rate.

**Cost** (reasoned, not measured). For those 15 s, three times as many rounds.

**Test.** `ErasureBackpressureTest`, which now runs eight seeds.

## Still open: one or two slow disks

With one disk at two thirds of the purge rate, its copy kept a body for 46 and 51 s in two seeds. `expectedFailureOneSlowDiskErasesWithinTheDeadline` shows it.

**Failed attempt.** Each pull reported an overdue eraser, and the peers then refused new purges, for at most 20 s, so that a hung disk could not block them.
Eight seeds gave 13 to 45 s, probably because the refused purges all enter between two reports. It was removed: it makes purges fail while two healthy copies exist,
so documents stay readable, and the slow disk overwrites no byte sooner. A bound needs credits that each copy grants to its peers, which was not built.
