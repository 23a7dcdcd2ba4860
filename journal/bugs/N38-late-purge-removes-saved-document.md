# The search for late leaves removed saved documents that did not match

**Found by** an independent test on real processes, run by a model. It is [K8](K8-late-purge-not-in-receipt.md), which the fix of K7 had extended to orders with `leaves_only`.

**Symptom.** Ten saved documents were 404 after an order, because an update that got 503 had made them match on one stopped copy.

**Cause.** The unsaved leaf replaces its parent when the copy returns. The search purged it, outside `max_matches`, and no leaf remained.

**Fix.** The search purges a late leaf only if it replaced nothing: it is a root or the document's first edit, or its parent is in the history of a leaf that remains. Otherwise the order
fails and says why. The update has then taken effect, as any write with an unknown outcome may. The user corrects the document or submits the order again, which counts it as a target.

**What remains.** The saved parent is not retained, and the match is served until the user acts. Two ways to retain it were examined, and not built:

- The receiver refuses the child. A copy cannot tell an unsaved leaf below its fence from a saved one that it missed, except by the selector. That needs quorum reads of other shards inside anti-entropy and recovery,
  on which those reads depend. A quorum read also merges the copies' states at its coordinator.
- The returning copy stays silent until it was searched. After a partition it answers before it knows of the fence, and with another copy down the shard would refuse service.

**Cost.** Such an order goes from `saved` to `failed`. The search reads full histories and all leaves (reasoned, not measured).

**Test.** `LateWriteTest.orderFailsInsteadOfPurgingAnUnsavedMatchThatReplacedASavedLeaf`, which has the remainder as an expected failure.
