# Purged bodies outlive the deadline on slow disks

**Found by** a simulation, and by a rerun of `ErasureBackpressureTest` with other seeds, both by a model.

**Symptom.** With three slow disks, a purged body stayed for up to 20.5 s, in 6 of 10 seeds.

**Cause.** One short or empty round ended a worker's limit on unerased purges. All the purges that the three copies had refused then entered through that one.

**Fix.** The limit lasts 15 s beyond the last overdue round, which exceeds the request timeout. Meanwhile each period has an unpaced round, and the limit follows its rate.

**Cost** (reasoned, not measured). For those 15 s, three times as many rounds.

**Test.** `ErasureBackpressureTest`, which now runs eight seeds.

## One or two slow disks

With one disk at two thirds of the purge rate, its copy kept a body for 46 and 51 s in two seeds. Only the admitting copy checked its eraser.

**Failed attempt.** Each pull reported an overdue eraser, and the peers then refused new purges, for at most 20 s, so that a hung disk could not block them.
Eight seeds gave 13 to 45 s, probably because the refused purges all enter between two reports.

**Second failed attempt.** Each response to a purge's proposal said whether the peer's eraser was overdue, and the admitting copy then proposed one purge per second.
That kept the deadline in eight seeds, but [made ordinary purges fail](N201-purge-throttle-refuses-ordinary-purges.md), and was undone.

**Still open.** `ErasureBackpressureTest` has the expected failure. A throttle would have to tell a disk that lacks bandwidth from one with slow syncs.
While erasure overwrites each body, a disk that writes less than the purged bytes falls behind without bound, so one slow disk must either miss the deadline or refuse purges that two healthy copies could save.
Only a key for each document, whose erasure takes a few bytes, avoids both. That is a new record format, and was not attempted.

**Review of the test,** by a model that had not changed it. It had become a passing assertion that the deadline is missed, which hid an open bug. It is an expected failure again, and still requires that no purge is refused.
