# K7, J3: a backup that precedes a selector order returns its matches

**Found by** models that reviewed the design; both were documented limits of 0.5.0.

**Symptom.** K7: a restore returned a match of an erased `leaves_only` order, if that document had been corrected before the order. J3: after a restore into a new cluster, a device could push a superseded match of a released order.

**Cause.** The first order has no selector left to test. The second refuses a match only if the database knows its successor, and neither an earlier backup nor a registry export does.

**Fix.** Once it has the registry, a restore lists the orders that were saved after the backup's start (`LaterOrders`).

- For an erased `leaves_only` order it stops, unless it has `--confirm-erased-selectors` or a `--selector` with the order's digest. The command omits the matches itself, so the selector reaches no node.
- Without the former database or its retained registry, the newest file [supplies the successors](D110-repeated-order-removes-later-records.md).
  If it has none, each released selector order is repeated as a new, standing order for replicated revisions. Phases only grow, so the original cannot stand again.

**Limits.** The two times come from the clocks of two nodes. An order of 0.1.0 has no kind, and stops no restore.
A repeated order also refuses the replicated records that were written after the release, and its own release admits the superseded match again.

**No fix exists for a device.** Take two clusters whose orders differ only in a bound, and have the same targets. After `erased`, no file may hold the selector, so apart from its digest their files are equal, and they answer a device's revision alike.
If it lies between the bounds, one must refuse it and the other must accept it. The digest does not help, because it confirms only a whole guessed selector. Any stored test that did help would reveal the bound by bisection, so it would be the selector.
Hashing the equalities alone would refuse valid records outside the range. A selector that hashes can express needs no `leaves_only`.

A [remounted directory](K7-remounted-directory-returns-unsaved-match.md) meets the same lack of a test.
So does a repository backup, as an independent test, run by a model, has shown: it keeps the key of a match that was deleted or corrected before the order, while the manual claimed otherwise.
Only the manual was corrected. A `--selector` for `repository backup` could destroy that key, and was not built.

**Cost** (not measured). A restore reads the receipts and the rules up to three more times.

**Tests.** `LaterOrderRestoreTest`. The remainder is `SuppressionTest.expectedFailureErasedLeavesOnlyOrderRefusesABranchOfADocumentThatWasNoTarget`.
