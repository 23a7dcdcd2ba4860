# R245, R246: the receipts of an unresolved rejoin said `saved`

**Found by** an independent test on real processes, run by a model. Both are regressions of the fix of R113.

| Id | Symptom |
|---|---|
| R245 | An unsent order's receipt said `saved` while the new primary served its target. After `standby remove --force` it stayed so, and `?state=saved` omitted it |
| R246 | That receipt counted a device check from before the handover, so the release needed no `confirm` |

**Cause.** The new primary stored the former primary's record unchanged and without a job, although its phase and position describe the other database.

**Fix.** It stores the record in the phase `AwaitingHandover`, which a receipt shows as `running`, and which no device has confirmed. The original record supersedes it at the end of the handover.
Its job waits until the link accepts no handover, and fails the order if the original has not arrived. The failed order purges the targets that holds retain, like one that a promotion has interrupted.

The phase `Accepted` was rejected: such an order cannot be released, and the placement of a hold and the next handover wait for it.

**Tests.** `HandoverTest.unsentOrderFailsIfItsRejoinNeverEnds` and `DeviceRegistryTest`. `releaseOfAnUnsentOrderDuringTheRejoinKeepsItsReceipt` expected the false `saved`, and now expects `running`.

**Cost.** A new phase in the record, at feature level 6. Each waiting order reads the cached metadata once a second. Its release needs `confirm` if its partition has any device.
