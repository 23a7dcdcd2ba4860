# F2: an order that was `saved` at the upgrade could leave a match

**Found by** reading the migration of orders, and shown in the simulator, both by models.

**Symptom.** The receipt said `erased` while one copy held an unacknowledged match, or a superseded one on a full disk.

**Cause.** 0.4.0 searched every copy for such matches between `saved` and `erased`. That search is deleted, and an old order has no rule.

| Option | Result |
|---|---|
| Run the selector again | It would purge legitimate writes from after `saved` |
| Let orders reach `erased` before the upgrade | The changelog's first step, but nothing enforces it |
| Fail the order only if some copy holds a match | It needs a scan of all three copies that only this migration would use. Not built |
| Fail every such order with "submit it again" | Chosen. Its purges stay, and its erasure still finishes and sets `erased_at` |

0.1.0 had no such search, so [its orders do not fail](M14-saved-order-of-the-first-release-fails.md).

**Tests.** `LegacyOrderTest.savedOrderFailsWithASupersededMatchOnAFullDisk` and `savedOrderFailsWithAnUnacknowledgedMatch` also check that the repeated order erases the match.
