# N352: a rolled-back copy with a lost peer serves a purged document

**Found by** reading the fix for [N171](N171-rollback-serves-until-voters-start.md), by a model, and reproduced in the simulator.

**Symptom.** Two copies saved a purge. One returned to a snapshot, and the other was declared lost. The first and the lagging third copy served the document while they were cut off from the metadata group.

**Cause.** A copy waited for the recorded log position only if a peer that answered was recovering too.

**Fix.** It also waits if a peer is lost.

**Cost** (reasoned, not measured). A rebooted copy whose peer is declared lost is unavailable until it reaches a metadata leader.

**Test.** `OperatorMistakeTest.rolledBackCopyWithALostPeerWaitsForUnreachableMetadata`.

`MoveTest.copyThatRecoveredBeforeAnyHolderKnewOfTheCutOverKeepsServing` relied on such a recovery without the metadata group. Its copy now recovers before it is cut off.
