# N412: the emptied target of a move counts as a lost copy

**Found by** `bin/simulate --orders`.

**Symptom.** The target of a move loses its disk just before the cut-over. Another holder loses its disk before the target has recovered.
The shard answers 503 until `accept-loss`, although the target never voted, and the source and the third copy hold every saved change.

**Cause.** A copy on a replaced disk records a loss, in the failing seed because of a witness. It clears it once the latest metadata shows that it is still incoming. After the cut-over, nothing shows whether the former disk voted.

**Fix.** The target asks the source. A source that became outgoing in its present process, is not recovering, and has served no pull since proves that no disk of the target has voted.
A durable record of the handover's start was rejected: data from before it would look like an unstarted handover. Without it, a source that restarts after the cut-over proves nothing, and the loss stands.

**Tests.** `MoveTest.diskLossJustBeforeTheCutOverIsNoLossOfTheTarget`, and `lossOfTheTargetAndAPeerAfterTheCutOverRefusesService` as its control.
