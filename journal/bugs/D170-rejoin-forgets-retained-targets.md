# D170, R171: after a rejoin, an order never purged the targets that it had retained

**Found by** an independent test on real processes, run by a model.

| Id | Symptom |
|---|---|
| D170 | A `failed` order counted a held target as purged. The release of the hold purged nothing, and the id then answered every write with 503 |
| R171 | A selector order said `erased`, and its held match was served, also after the release of the hold |

**Cause.** The stream sends the request, the record and the rule of an order separately, so a promoted database can finish an order by itself. The handover then added deferred targets to the rule, but the finished record won the merge, and no job read them.
In R171 the request had arrived without its record. The promotion looked only for records, so the selector ran on outdated documents, and could also purge one that was corrected before the order.

**Fix.** The promotion removes every request with a selector. After the documents, the handover compares the record of each retaining order with its unpurged deferred targets. If those are more, `OrderReopener` stores a failed record with a higher `reopeningCount` and starts its jobs.
The end of a handover also makes each `RetentionJob` count again, because it may wait for the holds of the earlier record.

**Rejected.** Keeping the order `running` until the rejoin forbids its release, which a rejoin can need. A new order for these targets would have to withhold them from the original's rule, which could then drop a held document.

**Tests.** In `HandoverTest`: `orderThatFailedOnTheNewPrimaryPurgesItsRetainedTarget`, `selectorOrderWhoseReceiptWasNotSentDoesNotRunOnTheNewPrimary` and `heldOrderOfTheNewPrimaryGainsAnUnsentTarget`.
`RandomHandoverTest.orderOfAPartialPassPurgesItsRetainedTargetsAfterTheRejoin` failed with 3 of 8 seeds.

**Cost** (reasoned). A forced promotion scans the erasure records once more. A handover sends one message for each unsent order that retains targets. A reopened record has one more field, at feature level 6.
