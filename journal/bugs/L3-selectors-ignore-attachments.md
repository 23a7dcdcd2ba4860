# L3: selectors never see `_attachments`

**Found by** an independent test of the erasure orders, run by a model.

**Symptom.** An order with `"_attachments":{"$exists":false}` purged documents that have attachments. Queries were wrong alike.

**Cause.** Attachments are stored outside the body, and neither of the two tree builders added them.

**Fix.** `RevisionTrees` builds the one tree for selectors, JSON indexes and suppression entries, with the stubs of a plain read.

**Cost.** JSON indexes are rebuilt at the upgrade; see H25.

**Test.** `JsonHasherTest.orderAndItsEntryMatchOnlyTheRevisionWithTheAttachment`, which fails on 0.3.0.
