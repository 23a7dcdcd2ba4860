# X11: a validation gets no `oldDoc` for a tombstone

**Found by** an independent test, run by a model.

**Symptom.** A member extended the tombstone of a resolved conflict, and so replaced another user's document.

**Cause.** `findOldLeaf` returned null for every deleted leaf.

**Fix.** [`ResolvedEdit`](../checked-inputs.md) has the named parent, also a tombstone, as in CouchDB. An update without `_rev` of a live document gets 409 before any function.

**Test.** `ResolvedValidationTest.aNamedTombstoneIsTheOldDocument` and `anUpdateWithoutItsRevisionIsAConflict`.

**Cost.** A rule that reads `oldDoc` now also judges a device's creation of a deleted id, which names the tombstone.
