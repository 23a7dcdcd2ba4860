# A failed order made a restore purge its matches

**Found by** an independent test of the fix of [L13](L13-late-leaf-purge-ignores-bound.md) on real processes, run by a model.

**Symptom.** An order failed on `max_matches` with `purged_count` 0. A later restore purged all 100 matches of the backup.

**Cause.** The order saves its suppression entry before the fence, and its final scan follows the fence. That scan could fail the order, and the entry stayed.

**Fix.** The entry holds the order's number as pending, under the order's id. A restore ignores a pending number, and the guard applies it only while that order's receipt has no error.
After the final scan the order stores its outcome, confirms the number, and only then becomes `saved`. A coordinator that resumes it repeats the confirmation.

**Rejected options.** Saving the entry after the final scan lets an untested external revision take the new fence number. Removing it on failure races with a paused coordinator, and with another order of the same selector.

**Cost** (reasoned, not measured). Up to two more writes of the entry for each order, and one more member in it. A matching branch costs one read for each pending number.

**Test.** `OrderEvidenceTest.orderThatFailsInItsFinalScanSuppressesNothing`.
