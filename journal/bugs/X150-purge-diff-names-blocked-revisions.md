# X150: `_purge_diff` names the revisions of a blocked document

**Found by** an independent test, run by a model.

**Symptom.** Under `block_reads`, a reader got the leaves of an id with a purge, or of any id in a shard with a selector order.

**Cause.** The handler ignored holds.

**Fix.** It lists the leaves that the request names, and one constant for all others. An empty list would make the helper of 0.5.0 remove the document.

**Test.** `BlockedRevsDiffTest`.

**Cost.** None.
