# R250: an accepted loss across a promotion

**Found by** a reading of the code by a model, and reproduced in the simulator.

An order fails if its record has another loss marker than the database. Each cluster has its own marker.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| R250 | A held order that `accept-loss` had failed was `held` again after a promotion | Only the reader of the receipt applied the marker | The search that follows a loss stores the failure |

Streaming the marker was rejected. A standby of release 0.5.0 would set an unknown property without end, and the stream would overwrite the marker of a loss in the standby.

**Tests.** `StandbyLinkTest.heldOrderThatALossHasFailedStaysFailedAfterAPromotion`.

**Cost.** One write for each unerased order after a loss.
