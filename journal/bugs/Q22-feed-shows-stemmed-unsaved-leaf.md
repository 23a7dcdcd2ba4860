# Q22: a feed shows a revision that no copy keeps

**Found by** an independent test, run by a model.

**Symptom.** With a low `_revs_limit`, `_changes` returned an unsaved revision that then vanished.

**Cause.** A peer confirmed a change once it had merged it, although its stem version dropped the leaf; or the reader's copy dropped the leaf before the peer fetched it.

**Fix.** A peer does not confirm a state with such a leaf, and a copy that drops an unacknowledged one declines its running queries. `canAcknowledge` would also refuse every ordinary conflict.

**Test.** `StemmedChangeTest`.

**Cost.** Such a query is repeated on another copy.
