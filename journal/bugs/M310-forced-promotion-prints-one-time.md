# M310: `standby promote --force` printed only the first database's time

**Found by** a reading of the code by a model.

**Symptom.** With several databases and no `--confirm-time`, the command printed the time of the first. That time did not confirm a database whose standby lagged further, so the second run promoted only some.

**Cause.** The time is in a refusal, and the command stopped at its first failure.

**Fix.** Without `--confirm-time`, which changes nothing, it asks for every database and prints all refusals.

**Test.** `StandbyCommandTest.unconfirmedForcedPromotionReportsTheTimeOfEveryDatabase`.

**Cost.** None.
