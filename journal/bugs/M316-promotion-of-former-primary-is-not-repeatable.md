# M316: `standby promote --force` on a former primary could not be repeated

**Found by** an independent test on real processes, run by a model.

**Symptom.** The repetition failed with "has no standby and is none", so a command with two databases never reached the second.

**Cause.** Since [D247](D247-second-handover-after-a-resumption.md) that promotion ends the link, and the test for a finished promotion needed one.

**Fix.** The forced promotion of a database that serves without a link, and has a detached peer, succeeds without a change.

**Limit.** A successor whose link was removed by force answers like an empty cluster that replaced it, so it does not stop the promotion.

**Test.** `HandoverTest.formerPrimaryServesAgainWhileItsSuccessorIsUnreachable`.

**Cost.** None.
