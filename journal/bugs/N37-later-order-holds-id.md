# A receipt said `erased` while a later order's document held the id

**Found by** an independent test of the fix of [E8](E8-other-order-holds-id.md) on real processes, run by a model.

**Symptom.** A saved order waited for a purge consumer. A second order with the same id was stored, and the first became `erased` while three files held the id.

**Cause.** The `OrderBarrier` ran only at `saved`.

**Fix.** After a clean audit, an order reads the receipts of the later unfinished orders. If one has a selector, or names an id that was already purged, the order repeats the barrier and the audit.

**Limit of that fix.** It does so once, so an order that is submitted during the repeat is covered only by its own receipt. No complete fix exists: under a stream of orders that name one id,
some file holds it at every moment. A saved order has no ids left to compare, so unbounded repeats would let any such stream block all receipts.

Storing [keys in place of ids](P37-stalled-order-retains-purged-ids.md) does not help here: each repeated order purges the id again, and the purge feed must deliver it from a new purge record.

Comparing keyed digests, and repeating only for an order with the same id, was examined and not built. A stream of orders for that id would still block the receipt, and so would any stream of
selector orders, because a digest cannot be compared with a range or a pattern. Refusing the newer order until the older is `erased` would leave a re-created document readable meanwhile.

**Cost** (reasoned, not measured). One listing for each group of finished orders, and one read for each later unfinished order. Under a stream of selector orders or repeated ids, `erased` takes about twice as long.

**In 0.6.0.** Release 0.5.0 removed that barrier, because an order by ids [stores no id](P37-stalled-order-retains-purged-ids.md). But a `leaves_only` selector may still have text.
From feature level 6, each such order has an entry under `erasure/plain/`. After a clean audit, an order lists the entries once, waits until those orders have purged their text, and audits their shards (`PlainRequestBarrier`).
Each group of finished orders costs one listing, which needs a quorum of every shard. A `leaves_only` order that waits for a stopped node delays all receipts of its database, which owe `await_order`.
The tests are `OrderEvidenceTest.orderIsErasedUnderAStreamOfOrdersWithItsId` and `OrderEvidenceTest.orderWaitsForALeavesOnlyOrderWhoseSelectorNamesItsId`.
