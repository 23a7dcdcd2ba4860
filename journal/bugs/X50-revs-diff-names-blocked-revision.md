# X50: `_revs_diff` named the revisions of a blocked document

**Found by** a review of the code, by a model.

**Symptom.** Under `block_reads`, a member who knew an id got its leaves as `possible_ancestors`.

**Cause.** The handler ignored holds.

**Fix.** A blocked document has no `possible_ancestors`. A revision that the caller names is still not `missing`, because a replicator would send it again and report the refusal.

**Test.** `BlockedRevsDiffTest`.

**Cost.** None.
