# A match that arrives between an order's notice and its fence is retained

**Found by** a model that read [the fix for late writes](K7-resend-of-an-earlier-write.md), as a lead.

**Behavior.** A node tests a write only against the selectors that it received after the write's arrival. So this write is saved, however late it ends.

**No promise is broken.** The notice follows the storage of the order, so the write began while the order ran, and such a match may be retained or purged.
It is saved with the new fence number, so the order does not purge it afterwards. Nothing was changed.

**Test.** `OpenOrderBugTest.matchThatArrivesBetweenTheNoticeAndTheFenceIsRetained`, which also shows that the same write from before the order is refused.
