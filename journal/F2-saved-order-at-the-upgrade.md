# F2: an order that was `saved` at the upgrade can leave a match

**Found by** reading the migration of orders, and shown in the simulator, both by models.

**Symptom.** The receipt says `erased` while one copy holds an unacknowledged match, or a superseded one on a full disk.

**Cause.** 0.4.0 searched every copy for such matches between `saved` and `erased`. That search is deleted, and an old order has no rule.

| Option | Result |
|---|---|
| Run the selector again | It would purge legitimate writes from after `saved` |
| Fail every such order with "submit it again" | No false receipt, but `saved` would not be final. Not built |
| Let orders reach `erased` before the upgrade | The changelog's first step |

**Tests** (expected to fail). `LegacyOrderTest.savedOrderErasesASupersededMatchOnAFullDisk` and `savedOrderErasesAnUnacknowledgedMatch`.
