# D377: a delayed RxDB upload creates a purged document again

**Found by** an independent test, run by a model.

**Symptom.** Two replications pushed one creation. One waited for `_purge_diff` while the other uploaded it and a plain `_purge` removed it. The first then sent it again.

**Cause.** The push acted on a decision that preceded the other upload. If the `_bulk_docs` request itself was delayed, the server took it for a new creation under a purged id.

**Fix.** The write that records an upload compares the record with that of the decision, and the push starts again if it has changed.
A creation also names the `purge_state` of its decision in `_if_purge_state`, and is a conflict after a later purge. The record of a conflicting creation stays, because a repetition may have stored it.

No message changes. A copy stores a creation only in the state that its assumption names, and the first assumption is that of an id without purges. The coordinator tests the condition before it accepts another one.
In `_users` a creation can become the update of a tombstone, so it is tested before that. An independent test, run by a model, found that omission.

**Rejected.** A lock across tabs, because a request can arrive after its sender has given up. A header, which a browser would send only if each node's CORS policy allowed it.

**Test.** `conformance/rxdb-purges.test.js`: "a delayed _bulk_docs of RxDB does not create a purged document again" and its variants, "RxDB does not repeat a creation that conflicted with its own duplicate before a purge", and "_if_purge_state admits a creation only until the next purge".

**Cost.** One more quorum read for a creation over a purge or a tombstone. A valid creation whose id is purged during its upload stays on the device, and is reported.
A node of 0.5.0 refuses the member with 400. The helper then repeats the request without it, and that request has no protection.
