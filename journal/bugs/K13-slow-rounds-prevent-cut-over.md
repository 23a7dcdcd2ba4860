# K13: slow rounds kept a move from its cut-over

**Found by** `bin/scenario faults` on 2 cores, run by a model, with a temporary log of each pre-copy's links.

**Symptom.** Moves of a few thousand documents took 57 s, 107 s and over 120 s.

**Cause.** The cut-over needed a complete round with all three sources within the same five periods. Each round took 1 to 5 s. The log showed copies that
were current with every source, but whose rounds did not end together. With steady delays they never do.

**Fix.** A link also counts if its latest round was complete. The recovery after the cut-over, which protects saved writes, is unchanged.

**Wrong guess.** The pre-copy's low weight: most of its links had no backlog.

**Cost** (reasoned, not measured). That recovery may have one slow round more to fetch.

**Test.** `MoveTest.moveFinishesAlthoughSlowRoundsEndAtDifferentTimes`.
