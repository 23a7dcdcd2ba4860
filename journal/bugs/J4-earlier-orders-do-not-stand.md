# J4: orders of releases before 0.5.0 do not stand

**Found by** the design of [the upgrade](../legacy-suppression.md); it is a documented limit.

**Symptom.** After the upgrade, such an order refuses no new write of its targets or matches. One from before 0.3.0 also stops no superseded match from a device or a backup.

**No fix exists.** Before 0.3.0, a finished order kept nothing of its selector, so there is nothing to test. Before 0.5.0, no cover named its order, so the purge of a target equals that of a `_purge`, which must not refuse the id.
The hashed selectors of 0.3.0 and 0.4.0 remain, but those releases admitted later matches without a mark. A standing rule would drop these saved writes.

The receipt says `"standing":false`. Submit the order again to make it stand.

**Tests.** `UpgradeTest` checks what such orders still refuse and admit.
