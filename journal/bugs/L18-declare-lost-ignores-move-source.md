# L18: `declare-lost` ignored the source of a move

**Found by** an independent test of topology changes, run by a model.

**Symptom.** One copy had lost its disk. `declare-lost` of the handover's source succeeded without `--accept-loss`, and a purge was undone.

**Cause.** After the cut-over the placement omits the source, so the command selected no shard. The target released its link without recording a loss.

**Fix.** Until the target has recovered, `ShardLoss` counts it as lost or unknown if its source is. That also covers `node remove --lost` and
`accept-loss`. `CopyRecovery` records a loss when it releases an awaited source.

**Cost.** While a handover's source is down, declaring another copy of that shard lost needs `--accept-loss`.

**Tests.** `MoveTest.declaringTheSourceLostAfterAnotherLossNeedsAcceptance` and `targetInheritsTheLossOfASourceThatWasDeclaredLost`.
