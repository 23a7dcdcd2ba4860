# Q34, Q173: a released hold returned at the rejoin

**Found by** an independent test of an earlier fix (Q34) and a reading of the code (Q173), each by a model.

**Symptom.** The rejoin placed a hold again that the new primary had released, without a message.

| Id | Cause | Fix |
|---|---|---|
| Q34 | A promotion by 0.5.0 has no digests of the holds that were sent, so every hold counted as unsent | If the new primary has changed no hold since the promotion, that is exact. Otherwise each hold that it lacks is placed and listed as unresolved, until the operator keeps or releases it |
| Q173 | The digest included the count, which a placement may lower after the stream has sent the hold. A hold that was not released got a duplicate | The comparison omits the count |

Q34 has no automatic answer: 0.5.0 records neither a release nor what it had received. A hold's `created_at` precedes its commit, so comparing it with the last pass could drop an unsent hold.

**Tests.** In `HandoverTest`: `holdThatMayBeReleasedWaitsForTheOperatorAfterAPromotionOfRelease050` and `holdWithALowerCountIsNotUnsent`.

**Cost.** Such a rejoin needs a decision, and a released hold is in effect until then.
