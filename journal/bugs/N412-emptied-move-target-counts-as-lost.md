# N412: the emptied target of a move counts as a lost copy

**Found by** `bin/simulate --orders`.

**Symptom.** The target of a move loses its disk just before the cut-over. Another holder loses its disk before the target has recovered.
The shard answers 503 until `accept-loss`, although the target never voted, and the source and the third copy hold every saved change.

**Cause.** A copy on a replaced disk records a loss, in the failing seed because of a witness. It clears it once the latest metadata shows that it is still incoming. After the cut-over, nothing shows whether the former disk voted.

**Fix.** The target asks the source. A source that became outgoing in its present process, is not recovering, and has served no pull since proves that no disk of the target has voted.
A durable record of the handover's start was rejected: data from before it would look like an unstarted handover. Without it, a source that restarts after the cut-over proves nothing, and the loss stands.

**Tests.** `MoveTest.diskLossJustBeforeTheCutOverIsNoLossOfTheTarget`, and `lossOfTheTargetAndAPeerAfterTheCutOverRefusesService` as its control.

## A source that restarts

**Fix.** From feature level 6, the source stores that its handover is *unstarted*, and clears that before it answers a pull. Older data lacks the flag, and so proves nothing. Below that level, 0.5.0 could answer a pull and leave the flag.

**Test.** `MoveTest.restartedSourceStillProvesThatTheEmptiedTargetNeverVoted`.

## A source whose machine reboots

**Cause.** Its directory may be a snapshot from before a pull, so its flag proved nothing.

**Fix.** Such a source asks the holders. A target votes only after both have recorded an incarnation above the source's, so an intact holder that knows none denies every vote.
A snapshot with the flag is from after the cut-over, and so still has every change that the source acknowledged. No message changes.

**Cost.** One more round trip in that recovery.

**Tests.** `MoveTest.emptiedTargetIsNoLossAfterARebootOfTheSource`, formerly an expected failure. `snapshotOfTheSourceDoesNotHideTheLossOfATargetThatVoted` loses a saved write if the flag alone is trusted.

The one seed of `bin/simulate --orders` in [the field index's entry](../field-index.md) that left a shard unavailable (J45) has this description too. Its number was not recorded, so that is unconfirmed.
With these fixes, `bin/simulate --orders --seeds 2000` has no failure.
