# L17: a move's source on an empty directory counted as intact

**Found by** an independent test of topology changes, run by a model.

**Symptom.** The source and one peer saved a purge at the cut-over, and both rebooted on empty directories. The shard served the purged document.

**Cause.** An outgoing copy takes no incarnation, so it never asks its peers what they saw. The target noticed only a lower incarnation, and an
empty copy has incarnation 1, like one that never rebooted.

**Fix.** An outgoing copy records a loss if its store lacks it, or if the target's cursors are ahead of it. The target inherits that loss.

**Rejected.** Counting every outgoing copy without a marker as lost would also catch a snapshot from after the target's last pull. But a reboot of the source
and one lost disk would then need `accept-loss`, although two copies are intact. A move now has the limit that a shard has without one: see
`K5-rollback-without-evidence.md`.

**Cost.** None in speed, format or protocol (reasoned).

**Tests.** `MoveTest.sourceThatRebootsOnAnEmptyDirectoryIsTheSecondLoss` and `sourceThatRebootsOnAnOldDirectoryIsTheSecondLoss`.
