# R250, M251: an accepted loss across a promotion

**Found by** a reading of the code by a model, and reproduced in the simulator.

An order fails if its record has another loss marker than the database. Each cluster has its own marker.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| R250 | A held order that `accept-loss` had failed was `held` again after a promotion | Only the reader of the receipt applied the marker | The search that follows a loss stores the failure. A planned promotion runs that search first, because it may be seconds away |
| M251 | A failback to a cluster with an earlier loss failed the unerased orders that its peer had saved | They had the marker of that peer | A demotion records the marker, which then fails no order |

Streaming the marker was rejected. A standby of release 0.5.0 would set an unknown property without end, and the stream would overwrite the marker of a loss in the standby.
So was a reset of the marker at the demotion: the restore of an earlier backup would return it, and fail the later orders.

A forced promotion does not wait for the search. Its receipt can stay `held`, which is true: the standby was audited, and the disks that had the loss are erased by the rejoin.

**Tests.** `StandbyLinkTest.heldOrderThatALossHasFailedStaysFailedAfterAPromotion`, `promotionRightAfterALossFailsAHeldOrder` and `failbackToAClusterWithAnEarlierLossKeepsAHeldOrder`.

**Cost.** One write for each unerased order after a loss, and one property at feature level 6.
