# A stale update got 201 while a copy was paused

**Found by** an independent test of client histories, run by a model.

**Symptom.** An update of a superseded revision, or a create of a live document, got 201 if an earlier request had stored the same body. A reservation by revision was granted twice.

**Cause.** After a bypass the retry looks for the revision of its first attempt in the tree. Equal edits have equal revisions, so it found another client's.

**Fix.** Each request has a random id, which its proposals carry. Each worker keeps in memory the ids and revisions of the last 131,072 proposals that it applied. A retry that finds
its revision asks the reachable copies, and answers 201 only if one applied it for this request, and otherwise 503.

Answering 503 after every bypass would be simpler, but would fail each write in flight when a node is killed. Accepting the revision only as a leaf would still grant a reservation twice.

**Cost** (reasoned). 8 bytes in each edit and proposal, 1 MiB for each worker, and one round trip in such a retry.

**Tests.** `DelayedEditTest.bypassDoesNotAcknowledgeTheEqualRevisionOfAnotherRequest`, and `bypassAcknowledgesTheRevisionOfItsOwnEarlierAttempt` for the converse.
